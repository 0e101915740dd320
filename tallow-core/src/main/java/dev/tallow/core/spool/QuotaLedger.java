package dev.tallow.core.spool;

import dev.tallow.core.store.CommitLog;
import dev.tallow.core.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bytes reserved for each tenant's segments. A tenant stores a part only inside its quota, and
 * the quotas never sum to more than the budget. Quotas change in large steps, so a tenant whose log
 * is shipped as fast as it is written does not touch the ledger.
 */
final class QuotaLedger {
  private static final Machine MACHINE = new Machine();

  private final CommitLog<Quotas, SetQuota> log;
  private final BlockingQueue<Request> waiting = new LinkedBlockingQueue<>();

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
  }

  Quotas refresh() throws IOException {
    return commitInGroup(current -> List.of());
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
        commitInGroup(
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
    commitInGroup(
        current ->
            current.get(tenant) == expectedBytes && bytes < expectedBytes
                ? List.of(new SetQuota(tenant, bytes))
                : List.of());
  }

  /**
   * Decides on a state that is read after this call begins, and returns the committed state. All
   * tenants share the ledger, so the requests that wait for one commit share the next. If that
   * fails, each of them is retried by its own thread; every decision is idempotent.
   */
  private Quotas commitInGroup(Function<Quotas, List<SetQuota>> decision) throws IOException {
    Request request = new Request(decision);
    waiting.add(request);
    synchronized (this) {
      if (request.result != null) {
        return request.result;
      }
      Set<Request> group = new LinkedHashSet<>();
      waiting.drainTo(group);
      group.add(request);
      Quotas quotas = log.commit(current -> decideInOrder(current, group)).state();
      group.forEach(member -> member.result = quotas);
      return quotas;
    }
  }

  private static List<SetQuota> decideInOrder(Quotas initial, Set<Request> group) {
    List<SetQuota> changes = new ArrayList<>();
    Quotas quotas = initial;
    for (Request request : group) {
      for (SetQuota change : request.decision.apply(quotas)) {
        changes.add(change);
        quotas = MACHINE.apply(quotas, change);
      }
    }
    return changes;
  }

  private static final class Request {
    final Function<Quotas, List<SetQuota>> decision;
    @Nullable Quotas result;

    Request(Function<Quotas, List<SetQuota>> decision) {
      this.decision = decision;
    }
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
