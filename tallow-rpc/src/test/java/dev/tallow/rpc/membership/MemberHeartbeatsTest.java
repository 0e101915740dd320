package dev.tallow.rpc.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemberHeartbeatsTest {
  private final MemberHeartbeats heartbeats = new MemberHeartbeats(Duration.ofSeconds(3));

  @Test
  void memberIsSilentFromTheTimeoutUntilItsNextHeartbeat() {
    heartbeats.setMembers(Set.of("self", "other"));
    for (long millis = 500; millis < 3_000; millis += 500) {
      heartbeats.recordOwnHeartbeat("self", millis);
    }
    assertThat(heartbeats.listSilentPaths()).isEmpty();

    heartbeats.recordOwnHeartbeat("self", 3_000);
    assertThat(heartbeats.listSilentPaths()).containsExactly("other");

    heartbeats.recordHeartbeat("other");
    assertThat(heartbeats.listSilentPaths()).isEmpty();
  }

  /** ZooKeeper's client leaves a hung server after two thirds of the session timeout. */
  @Test
  @ExpectedToFail(
      value = "node.session-timeout ends before the client's read timeout",
      withExceptions = AssertionError.class)
  void memberOfAHungFollowerIsNotSilentBeforeItsClientReconnects() {
    Duration timeout = new Settings(Map.of()).get(SiteSettings.SESSION_TIMEOUT);
    long readTimeoutMillis =
        Math.max(ZooKeeperOwnership.MIN_SESSION_TIMEOUT_MILLIS, timeout.toMillis()) * 2 / 3;
    MemberHeartbeats defaults = new MemberHeartbeats(timeout);
    defaults.setMembers(Set.of("self", "other"));

    for (long millis = 500; millis <= readTimeoutMillis; millis += 500) {
      defaults.recordOwnHeartbeat("self", millis);
    }

    assertThat(defaults.listSilentPaths()).isEmpty();
  }

  @Test
  void pauseOfThisProcessMakesNoMemberSilent() {
    heartbeats.setMembers(Set.of("self", "other"));
    heartbeats.recordOwnHeartbeat("self", 500);
    heartbeats.recordOwnHeartbeat("self", 60_000);

    assertThat(heartbeats.listSilentPaths()).isEmpty();
  }
}
