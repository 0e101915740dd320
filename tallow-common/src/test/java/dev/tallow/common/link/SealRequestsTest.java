package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealRequestsTest {
  @Test
  void expiredRequestDoesNotHideALaterOne() throws InterruptedException {
    SealRequests requests = new SealRequests();
    requests.add("expired");
    while (!requests.listTenants().names().isEmpty()) {
      Thread.sleep(50);
    }

    requests.add("waiting");

    assertThat(requests.listTenants().names()).containsExactly("waiting");
  }
}
