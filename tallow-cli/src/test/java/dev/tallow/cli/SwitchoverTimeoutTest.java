package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.primary.Site;
import dev.tallow.rpc.api.SwitchoverView;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SwitchoverTimeoutTest {
  @Test
  @Timeout(240)
  void commandEndsIfASiteIsLostDuringTheActivation(@TempDir Path directory) throws Exception {
    SwitchoverView view =
        new SwitchoverView(
            "acme",
            SwitchoverView.State.ACTIVATING,
            Site.REMOTE,
            1,
            Instant.EPOCH,
            null,
            "the remote site does not answer");

    int exitCode =
        FakeRemoteApi.executeCommand(
            directory, uri -> view, "standby switchover acme --to remote --timeout 1s".split(" "));

    assertThat(exitCode).isEqualTo(TallowCommand.FAILURE);
  }
}
