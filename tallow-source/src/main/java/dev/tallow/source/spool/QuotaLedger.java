package dev.tallow.source.spool;

import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.GroupCommitter;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bytes reserved for each tenant's segments. A tenant stores a part only inside its quota, and
 * the quotas and the loan never sum to more than the budget. Quotas change in large steps, so a
 * tenant whose log is shipped as fast as it is written does not touch the ledger.
 */
final class QuotaLedger {
  private static final Machine MACHINE = new Machine();

  private final CommitLog<Quotas, Change> log;

  /** All tenants share the ledger. */
  private final GroupCommitter<Quotas, Change> committer;

  /**
   * The part of the budget that is lent to the plugin; see {@link HeldFileLender}.
   *
   * @param offerNumber increases with each change of {@code offeredBytes}
   * @param reservedBytes an upper bound of the offer and of the bytes that the plugin has borrowed
   */
  record Loan(long offerNumber, long offeredBytes, long reservedBytes) {
    static final Loan NONE = new Loan(0, 0, 0);
  }

  /** {@code loan} is null until the first offer, because format version 1 has none. */
  record Quotas(Map<String, Long> bytesByTenant, @Nullable Loan loan) {
    Loan getLoan() {
      return Objects.requireNonNullElse(loan, Loan.NONE);
    }

    long getFreeBytes(long budgetBytes) {
      return budgetBytes - getTotal() - getLoan().reservedBytes();
    }

    long get(String tenant) {
      return bytesByTenant.getOrDefault(tenant, 0L);
    }

    long getTotal() {
      return bytesByTenant.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /** Replaces the loan if {@code loan} is not null, and otherwise the quota of {@code tenant}. */
  record Change(String tenant, long bytes, @Nullable Loan loan) {}

  QuotaLedger(Storage storage) {
    log = storage.logs().open("budget", MACHINE);
    committer = new GroupCommitter<>(log, MACHINE);
  }

  Quotas refresh() throws IOException {
    return committer.commit(current -> List.of());
  }

  Quotas getCached() throws IOException {
    return log.getCached().state();
  }

  /**
   * Raises a quota to at least {@code requiredBytes}, and by up to {@code slackBytes} more.
   *
   * @return false if the budget has no room for {@code requiredBytes}
   */
  boolean reserve(String tenant, long requiredBytes, long slackBytes, long budgetBytes)
      throws IOException {
    Quotas quotas =
        committer.commit(
            current -> {
              long available = current.getFreeBytes(budgetBytes) + current.get(tenant);
              return current.get(tenant) >= requiredBytes || available < requiredBytes
                  ? List.of()
                  : List.of(
                      new Change(tenant, Math.min(available, requiredBytes + slackBytes), null));
            });
    return quotas.get(tenant) >= requiredBytes;
  }

  /** Lowers a quota to {@code bytes}, unless it changed from {@code expectedBytes} meanwhile. */
  void lowerQuota(String tenant, long expectedBytes, long bytes) throws IOException {
    committer.commit(
        current ->
            current.get(tenant) == expectedBytes && bytes < expectedBytes
                ? List.of(new Change(tenant, bytes, null))
                : List.of());
  }

  /** Replaces the loan with the result of {@code decision}, and returns the committed loan. */
  Loan updateLoan(Function<Quotas, Loan> decision) throws IOException {
    return committer
        .commit(
            current -> {
              Loan loan = decision.apply(current);
              return loan.equals(current.getLoan()) ? List.of() : List.of(new Change("", 0, loan));
            })
        .getLoan();
  }

  private static final class Machine implements CommitLog.StateMachine<Quotas, Change> {
    @Override
    public Class<Quotas> getStateType() {
      return Quotas.class;
    }

    @Override
    public Class<Change> getChangeType() {
      return Change.class;
    }

    @Override
    public Quotas getInitialState() {
      return new Quotas(Map.of(), null);
    }

    @Override
    public Quotas apply(Quotas state, Change change) {
      if (change.loan() != null) {
        return new Quotas(state.bytesByTenant(), change.loan());
      }
      Map<String, Long> quotas = new TreeMap<>(state.bytesByTenant());
      quotas.compute(
          change.tenant(), (tenant, previous) -> change.bytes() == 0 ? null : change.bytes());
      return new Quotas(quotas, state.loan());
    }
  }
}
