package dev.tallow.bench;

import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TemporaryCluster;
import java.io.IOException;
import org.apache.hadoop.hbase.client.Connection;

/** A dev cluster on this machine. */
record LocalTestbed(TemporaryCluster sites) implements Testbed {
  @Override
  public Connection getConnection(Site site) throws IOException {
    return sites.getConnection(site);
  }

  @Override
  public void setLinkUp(boolean up) throws IOException {
    sites.getCluster().setLinkUp(up);
  }

  @Override
  public boolean isLinkDown() throws IOException {
    return !sites.getCluster().getLinkStatus().up();
  }

  @Override
  public void setLinkMbps(int mbps) throws IOException {
    sites.getCluster().setLinkMbps(mbps);
  }

  @Override
  public long getLinkBytes() throws IOException {
    return sites.getCluster().getLinkStatus().bytesToRemote();
  }
}
