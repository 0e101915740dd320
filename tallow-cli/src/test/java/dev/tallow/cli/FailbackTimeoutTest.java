package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.primary.Site;
import dev.tallow.rpc.api.RejoinView;
import dev.tallow.rpc.api.SwitchoverView;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailbackTimeoutTest {
  @Test
  void requestIsRepeatedUntilTheTimeout(@TempDir Path directory) throws Exception {
    long outageEndNanos = System.nanoTime() + Duration.ofSeconds(14).toNanos();

    int exitCode =
        FakeRemoteApi.executeCommand(
            directory,
            uri -> {
              if (System.nanoTime() - outageEndNanos < 0) {
                throw new IllegalStateException("the server closes the connection");
              }
              return createCompletedView(uri);
            },
            "standby",
            "failback",
            "acme",
            "--timeout",
            "80s");

    assertThat(exitCode).isZero();
  }

  @Test
  void switchoverGetsTheRestOfTheTimeout(@TempDir Path directory) throws Exception {
    List<String> queries = new CopyOnWriteArrayList<>();

    FakeRemoteApi.executeCommand(
        directory,
        uri -> {
          if (uri.getPath().endsWith("switchover")) {
            queries.add(uri.getQuery());
          }
          return createCompletedView(uri);
        },
        "standby",
        "failback",
        "acme",
        "--timeout",
        "2h");

    assertThat(queries).hasSize(1);
    long timeoutMillis = Long.parseLong(queries.get(0).replaceAll(".*timeout=(\\d+)ms.*", "$1"));
    assertThat(Duration.ofMillis(timeoutMillis))
        .isGreaterThan(Duration.ofHours(1))
        .isLessThan(Duration.ofHours(2));
  }

  private static Object createCompletedView(URI uri) {
    return uri.getPath().endsWith("rejoin")
        ? new RejoinView("acme", Site.SOURCE, RejoinView.State.COMPLETE, null, null, null)
        : new SwitchoverView(
            "acme", SwitchoverView.State.COMPLETE, Site.SOURCE, 2, null, null, null);
  }
}
