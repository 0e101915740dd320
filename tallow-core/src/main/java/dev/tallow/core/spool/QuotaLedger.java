package dev.tallow.core.spool;

import dev.tallow.core.store.CommitLog;
import dev.tallow.core.store.GroupCommitter;
import dev.tallow.core.store.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The bytes reserved for each tenant's segments. A tenant stores a part only inside its quota, and
 * the quotas never sum to more than the budget. Quotas change in large steps, so a tenant whose log
 * is shipped as fast as it is written does not touch the ledger.
 */
final class QuotaLedger {
  private static final Machine MACHINE = new Machine();

  private final CommitLog<Quotas, SetQuota> log;

  /** All tenants share the ledger. */
  private final GroupCommitter<Quotas, SetQuota> committer;

  record Quotas(Map<String, Long> bytesByTenant) {
    long get(String tenant) {
      return bytesByTenant.getOrDefault(tenant, 0L);
    }

    long getTotal() {
      return bytesByTenant.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  record SetQuota(String tenant, long bytes) {}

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
              long available = budgetBytes - current.getTotal() + current.get(tenant);
              return current.get(tenant) >= requiredBytes || available < requiredBytes
                  ? List.of()
                  : List.of(new SetQuota(tenant, Math.min(available, requiredBytes + slackBytes)));
            });
    return quotas.get(tenant) >= requiredBytes;
  }

  /** Lowers a quota to {@code bytes}, unless it changed from {@code expectedBytes} meanwhile. */
  void lower(String tenant, long expectedBytes, long bytes) throws IOException {
    committer.commit(
        current ->
            current.get(tenant) == expectedBytes && bytes < expectedBytes
                ? List.of(new SetQuota(tenant, bytes))
                : List.of());
  }

  private static final class Machine implements CommitLog.StateMachine<Quotas, SetQuota> {
    @Override
    public Class<Quotas> stateType() {
      return Quotas.class;
    }

    @Override
    public Class<SetQuota> changeType() {
      return SetQuota.class;
    }

    @Override
    public Quotas initialState() {
      return new Quotas(Map.of());
    }

    @Override
    public Quotas apply(Quotas state, SetQuota change) {
      Map<String, Long> quotas = new TreeMap<>(state.bytesByTenant());
      quotas.compute(
          change.tenant(), (tenant, previous) -> change.bytes() == 0 ? null : change.bytes());
      return new Quotas(quotas);
    }
  }
}
