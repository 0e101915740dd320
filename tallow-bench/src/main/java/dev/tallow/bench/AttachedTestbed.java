package dev.tallow.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.client.Connection;

/**
 * A running cluster whose link emulator may be on another host. The link keeps its rate, and the
 * operator cuts and restores it; this class infers its state from the emulator's byte counter.
 */
final class AttachedTestbed implements Testbed {
  /** Agents send heartbeats several times within this interval. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

  private final DevCluster cluster;
  private final Connection source;
  private final Connection remote;
  private final Duration clockUncertainty;
  private long linkBytes;
  private long changeNanos = System.nanoTime();

  AttachedTestbed(
      DevCluster cluster, Connection source, Connection remote, Duration clockUncertainty) {
    this.cluster = cluster;
    this.source = source;
    this.remote = remote;
    this.clockUncertainty = clockUncertainty;
  }

  @Override
  public Connection getConnection(Site site) {
    return site == Site.SOURCE ? source : remote;
  }

  @Override
  public void setLinkUp(boolean up) throws IOException {
    if (isLinkDown() == up) {
      System.err.println("Waiting for the link to be " + (up ? "restored" : "cut"));
    }
    while (isLinkDown() == up) {
      Uninterruptibles.sleepUninterruptibly(Recorder.INTERVAL);
    }
  }

  @Override
  public boolean isLinkDown() throws IOException {
    getLinkBytes();
    return System.nanoTime() - changeNanos > SILENCE_TIMEOUT.toNanos();
  }

  @Override
  public Duration getClockUncertainty() {
    return clockUncertainty;
  }

  /** Has no effect: the set-up runs at the link's configured rate. */
  @Override
  public void setLinkMbps(int mbps) {}

  @Override
  public long getLinkBytes() throws IOException {
    long currentBytes = cluster.getLinkStatus().bytesToRemote();
    if (currentBytes != linkBytes) {
      linkBytes = currentBytes;
      changeNanos = System.nanoTime();
    }
    return currentBytes;
  }
}
