package dev.tallow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.work.Ownership;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepositoryMonitorTest {
  private record Membership(String getSelf, List<String> getMembers, List<String> getSlowMembers)
      implements Ownership {}

  @Test
  void serverWithoutTheRepositoryRefusesAgentsBesideASlowServer() {
    Ownership membership = new Membership("self", List.of("self"), List.of("slow"));
    assertThat(RepositoryMonitor.selectRefusal(false, membership)).contains("repository");
    assertThat(RepositoryMonitor.selectRefusal(true, membership)).isNull();
  }

  @Test
  void soleServerAcceptsAgentsWithoutTheRepository() {
    Ownership membership = new Membership("self", List.of("self"), List.of());
    assertThat(RepositoryMonitor.selectRefusal(false, membership)).isNull();
  }
}
