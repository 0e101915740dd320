package dev.tallow.remote.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An erasure beside the applier of a dropped tenant, which also claims the namespace. */
class StandbyErasureTest {
  private static final TenantId TENANT = new TenantId("acme", 1);

  private long epoch = 1;
  private boolean isDropped;
  private int dropCallCount;

  @Test
  void erasureThatAnApplierFencesClaimsAgain() throws Exception {
    createCluster(() -> epoch++).eraseStandby(TENANT);

    assertThat(isDropped).isTrue();
  }

  @Test
  void erasureSucceedsIfAnApplierDropsTheNamespace() throws Exception {
    createCluster(() -> isDropped = true).eraseStandby(TENANT);

    assertThat(dropCallCount).isOne();
  }

  @Test
  void failureUnderTheErasuresOwnFenceIsThrown() {
    assertThatThrownBy(() -> createCluster(() -> {}).eraseStandby(TENANT)).hasMessage("refused");
  }

  /** The first drop runs {@code interference} and fails. */
  private StandbyCluster createCluster(Runnable interference) {
    StandbyReplica replica =
        Reflection.newProxy(
            StandbyReplica.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("dropNamespace")) {
                if (dropCallCount++ == 0) {
                  interference.run();
                  throw new IOException("refused");
                }
                isDropped = true;
              }
              return null;
            });
    return Reflection.newProxy(
        StandbyCluster.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "inspect" -> isDropped ? Optional.empty() : Optional.of(createHolder());
              case "claim" -> {
                epoch = (long) arguments[1];
                yield replica;
              }
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
  }

  private StandbyCluster.Holder createHolder() {
    return new StandbyCluster.Holder(
        TENANT.incarnation(), epoch, false, Set.of(), 0, StandbyCluster.Target.NONE, 0);
  }
}
