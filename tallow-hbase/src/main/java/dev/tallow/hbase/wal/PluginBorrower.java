package dev.tallow.hbase.wal;

import dev.tallow.core.spool.Borrower;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;

/** Exchanges offers and borrowed bytes with the cleaners through marker files. */
public final class PluginBorrower implements Borrower {
  private final SourceCluster cluster;

  public PluginBorrower(Configuration configuration, URI spool) throws IOException {
    this.cluster = SourceCluster.open(configuration, spool);
  }

  @Override
  public void publishOffer(long offerNumber, long offeredBytes) throws IOException {
    cluster.control().publishOffer(offerNumber, offeredBytes);
  }

  @Override
  public long readBorrowedBytes() throws IOException {
    return cluster.flags().readBorrowedBytes();
  }
}
