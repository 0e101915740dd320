package dev.tallow.hbase.wal;

import dev.tallow.source.spool.Borrower;
import java.io.IOException;

/** Exchanges offers and borrowed bytes with the cleaners through marker files. */
final class PluginBorrower implements Borrower {
  private final SourceCluster cluster;

  PluginBorrower(SourceCluster cluster) {
    this.cluster = cluster;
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
