package dev.tallow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.link.LinkPresence;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowServerMonitorTest implements Ownership {
  private List<String> slowMembers = List.of("self");
  private long time = 1_000;
  private String refusal;
  private LinkPresence.Publisher peer;
  private SlowServerMonitor monitor;

  @Override
  public String getSelf() {
    return "self";
  }

  @Override
  public List<String> getMembers() {
    return List.of("peer");
  }

  @Override
  public List<String> getSlowMembers() {
    return slowMembers;
  }

  @BeforeEach
  void createMonitor(@TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    peer = new LinkPresence.Publisher(storage, "peer");
    peer.publishPresence(true, time);
    monitor =
        new SlowServerMonitor(
            this, storage, () -> Instant.ofEpochMilli(time), cause -> refusal = cause);
  }

  private String computeRefusal() throws IOException {
    monitor.readPresences();
    monitor.updateRefusal();
    return refusal;
  }

  @Test
  void agentsAreRefusedOnlyWhileThisServerIsSlow() throws IOException {
    assertThat(computeRefusal()).isEqualTo(SlowServerMonitor.CAUSE);

    slowMembers = List.of("another");
    assertThat(computeRefusal()).isNull();

    monitor.setOtherCause("no repository");
    assertThat(computeRefusal()).isEqualTo("no repository");
  }

  @Test
  void slowServerAcceptsAgentsWhileNoOtherServerHearsAny() throws IOException {
    peer.publishPresence(false, time);
    assertThat(computeRefusal()).isNull();

    peer.publishPresence(true, time);
    assertThat(computeRefusal()).isEqualTo(SlowServerMonitor.CAUSE);

    time += 60_000;
    assertThat(computeRefusal()).isNull();
  }
}
