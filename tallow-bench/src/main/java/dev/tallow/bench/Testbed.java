package dev.tallow.bench;

import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.client.Connection;

/** Two HBase clusters and the link between them, whatever runs on top. */
public interface Testbed {
  /** Returns a shared connection, which callers must not close. */
  Connection getConnection(Site site) throws IOException;

  void setLinkUp(boolean up) throws IOException;

  /** Tests whether the link is down, which may be the result of a fault injected from outside. */
  boolean isLinkDown() throws IOException;

  /** Returns the largest difference between this machine's clock and a node's. */
  default Duration getClockUncertainty() {
    return Duration.ZERO;
  }

  void setLinkMbps(int mbps) throws IOException;

  /**
   * Returns the cumulative TCP payload sent to the remote site, counted outside the system under
   * test.
   */
  long getLinkBytes() throws IOException;
}
