package dev.tallow.source.spool;

import java.io.IOException;

/** The plugin's cleaners, as the borrower of the segments' unused share of {@code log.cap}. */
public interface Borrower {
  /** Publishes an offer. It has no effect once a greater {@code offerNumber} was published. */
  void publishOffer(long offerNumber, long offeredBytes) throws IOException;

  /** Returns an upper bound of the borrowed bytes. It is raised before the offer is read. */
  long readBorrowedBytes() throws IOException;
}
