package dev.tallow.tests.standby;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.standby.JobRecords;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** The real standby, except that a chosen call takes effect and then reports a failure. */
final class FailingCluster implements StandbyCluster {
  static final String MESSAGE = "injected loss of a response";

  private final StandbyCluster delegate;
  private final AtomicInteger remainingCalls = new AtomicInteger(-1);
  private final AtomicReference<String> failingMethod = new AtomicReference<>();
  private final AtomicReference<Holder> staleHolder = new AtomicReference<>();
  private final Multiset<String> calls = ConcurrentHashMultiset.create();

  FailingCluster(StandbyCluster delegate) {
    this.delegate = delegate;
  }

  /** Fails the next call of a replica after {@code callCount} have succeeded; none if negative. */
  void failAfter(int callCount) {
    remainingCalls.set(callCount);
  }

  @Override
  public Optional<Holder> inspect(String namespace) throws IOException {
    Holder stale = staleHolder.getAndSet(null);
    return stale == null ? delegate.inspect(namespace) : Optional.of(stale);
  }

  @Override
  public Optional<UnreadableFile> scrubTable(String namespace, String table) throws IOException {
    return delegate.scrubTable(namespace, table);
  }

  @Override
  public TableRead readTable(String namespace, String table, long maxBytes) throws IOException {
    return delegate.readTable(namespace, table, maxBytes);
  }

  @Override
  public void unfreezeCopy(TenantId tenant, long epoch) throws IOException {
    delegate.unfreezeCopy(tenant, epoch);
  }

  @Override
  public void publishFence(String namespace) throws IOException {
    delegate.publishFence(namespace);
  }

  /** Answers the next {@link #inspect} with {@code holder}. */
  void injectStaleRead(Holder holder) {
    staleHolder.set(holder);
  }

  boolean hasStaleRead() {
    return staleHolder.get() != null;
  }

  @Override
  public StandbyReplica claim(TenantId tenant, long epoch)
      throws IOException, InterruptedException {
    return wrapReplica(delegate.claim(tenant, epoch));
  }

  @Override
  public StandbyReplica join(TenantId tenant, long epoch, String secret) throws IOException {
    return wrapReplica(delegate.join(tenant, epoch, secret));
  }

  @Override
  public JobRecords openJob(TenantId tenant, String jobId) {
    return delegate.openJob(tenant, jobId);
  }

  /** Returns how often any replica's {@code method} has succeeded. */
  int countCalls(String method) {
    return calls.count(method);
  }

  /** Fails the next call of {@code method}. */
  void failCall(String method) {
    failingMethod.set(method);
  }

  private StandbyReplica wrapReplica(StandbyReplica replica) {
    return (StandbyReplica)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {StandbyReplica.class},
            (proxy, method, arguments) -> {
              Object result;
              try {
                result = method.invoke(replica, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
              calls.add(method.getName());
              if (method.getName().equals(failingMethod.get())) {
                failingMethod.set(null);
                throw new IOException(MESSAGE);
              }
              if (result == null
                  && !method.getName().equals("close")
                  && remainingCalls.getAndDecrement() == 0) {
                throw new IOException(MESSAGE);
              }
              return result;
            });
  }
}
