package dev.tallow.source.spool;

import dev.tallow.source.spool.QuotaLedger.Loan;
import java.io.IOException;

/**
 * Lends unused segment space to the plugin, which can then use it with every agent down.
 *
 * <p>An offer is reserved in the ledger before it is published. The plugin publishes its borrowed
 * bytes and then reads the offer; a recall withdraws the offer and then reads the borrowed bytes.
 * So at least one of them sees the other's write, and neither waits for the other.
 */
record HeldFileLender(QuotaLedger ledger, Borrower borrower) {
  /** Offers a loan if the quotas leave room, after it recalls one that does not match the cap. */
  void updateOffer(CapBudget budget) throws IOException {
    long loanBytes = budget.getLoanBytes();
    if (ledger.refresh().getLoan().offeredBytes() != loanBytes) {
      recallLoan();
    }
    Loan loan =
        ledger.updateLoan(
            quotas -> {
              Loan current = quotas.getLoan();
              return current.offeredBytes() == 0
                      && current.reservedBytes() <= loanBytes
                      && quotas.getTotal() <= budget.getLendingThresholdBytes()
                  ? new Loan(current.offerNumber() + 1, loanBytes, loanBytes)
                  : current;
            });
    borrower.publishOffer(loan.offerNumber(), loan.offeredBytes());
  }

  /** Takes back the bytes that the plugin has not borrowed. */
  void recallLoan() throws IOException {
    Loan withdrawn =
        ledger.updateLoan(
            quotas -> {
              Loan current = quotas.getLoan();
              return current.offeredBytes() == 0
                  ? current
                  : new Loan(current.offerNumber() + 1, 0, current.reservedBytes());
            });
    // The group commit may have included a new offer.
    if (withdrawn.reservedBytes() == 0 || withdrawn.offeredBytes() > 0) {
      return;
    }
    borrower.publishOffer(withdrawn.offerNumber(), 0);
    Loan settled = new Loan(withdrawn.offerNumber(), 0, borrower.readBorrowedBytes());
    ledger.updateLoan(
        quotas ->
            quotas.getLoan().offerNumber() == settled.offerNumber()
                    && settled.reservedBytes() < quotas.getLoan().reservedBytes()
                ? settled
                : quotas.getLoan());
  }
}
