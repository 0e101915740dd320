package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Failover.Phase;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.failover.CopyReconciler;
import dev.tallow.remote.failover.FailbackAbandoner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The repository fills during a failback. */
class FailbackAbandonerTest {
  private final CopyReconcilerTest.Namespace namespace = new CopyReconcilerTest.Namespace();
  private final TenantId branch = new TenantId("promoted", 1);
  private Repository repository;
  private Branches branches;
  private CopyReconciler reconciler;
  private boolean isFull;

  @BeforeEach
  void createBranch(@TempDir Path directory) throws IOException {
    ObjectStore files = new FileObjectStore(directory);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (isFull && method.getName().matches("(create|replace).*")) {
                throw new IOException("no space left");
              }
              return method.invoke(files, arguments);
            });
    repository = new RepositoryFixture(store).repository;
    branches = new Branches(repository);
    reconciler = new CopyReconciler(repository, namespace);
    branches.createOriginlessBranch(branch);
  }

  private Failover readStep() throws IOException {
    return repository.open(branch).refresh().controls().failover();
  }

  private void fillRepositoryIn(Phase phase) throws IOException {
    reconciler.reconcileCopy(
        branch, branches.completeStep(branch, branches.requestFailback(branch), 0));
    if (phase == Phase.REVERTING) {
      branches.revertFailback(branch);
    }
    while (readStep().phase() != phase) {
      branches.completeStep(branch, readStep(), 0);
    }
    assertThat(namespace.fence.promoted()).isFalse();
    isFull = true;
  }

  private Failover abandonFailback(Runnable precondition) throws IOException {
    return new FailbackAbandoner(repository, namespace).abandonFailback(branch, precondition);
  }

  @ParameterizedTest
  @EnumSource(names = {"REVERTING", "FROZEN", "SENDING", "STAGED"})
  void copyBecomesWritableAndStaysSoOnceThereIsSpace(Phase phase) throws IOException {
    fillRepositoryIn(phase);

    assertThat(abandonFailback(() -> {}).phase()).isEqualTo(Phase.PROMOTED);
    assertThat(namespace.fence.promoted()).isTrue();

    isFull = false;
    for (int count = 0; count < 2; count++) {
      reconciler.reconcileCopy(branch, readStep());
      assertThat(namespace.fence.promoted()).isTrue();
    }
    assertThat(readStep().phase()).isEqualTo(Phase.PROMOTED);
  }

  @Test
  void copyIsFrozenAgainIfTheFailbackAdvancedMeanwhile() throws IOException {
    fillRepositoryIn(Phase.STAGED);
    AtomicInteger callCount = new AtomicInteger();
    Runnable advance =
        () -> {
          if (callCount.incrementAndGet() == 2) {
            isFull = false;
            assertThatCode(() -> branches.completeStep(branch, readStep(), 0))
                .doesNotThrowAnyException();
          }
        };

    assertThatThrownBy(() -> abandonFailback(advance)).isInstanceOf(IOException.class);

    assertThat(readStep().phase()).isEqualTo(Phase.REPLACED);
    assertThat(namespace.fence.promoted()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "only a commit excludes the end of the failback in this phase",
      withExceptions = IOException.class)
  void copyBecomesWritableAfterTheSourceWasReplaced() throws IOException {
    fillRepositoryIn(Phase.REPLACED);

    abandonFailback(() -> {});

    assertThat(namespace.fence.promoted()).isTrue();
  }
}
