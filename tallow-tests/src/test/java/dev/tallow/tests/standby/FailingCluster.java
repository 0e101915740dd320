package dev.tallow.tests.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** The real standby, except that a chosen call takes effect and then reports a failure. */
final class FailingCluster implements StandbyCluster {
  static final String MESSAGE = "injected loss of a response";

  private final StandbyCluster delegate;
  private final AtomicInteger remainingCalls = new AtomicInteger(-1);

  FailingCluster(StandbyCluster delegate) {
    this.delegate = delegate;
  }

  /** Fails the next call of a replica after {@code callCount} have succeeded; none if negative. */
  void failAfter(int callCount) {
    remainingCalls.set(callCount);
  }

  @Override
  public Optional<Holder> inspect(String namespace) throws IOException {
    return delegate.inspect(namespace);
  }

  @Override
  public StandbyReplica claim(TenantId tenant, long epoch)
      throws IOException, InterruptedException {
    StandbyReplica replica = delegate.claim(tenant, epoch);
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
              if (result == null
                  && !method.getName().equals("close")
                  && remainingCalls.getAndDecrement() == 0) {
                throw new IOException(MESSAGE);
              }
              return result;
            });
  }
}
