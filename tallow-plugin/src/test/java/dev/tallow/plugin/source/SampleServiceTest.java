package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.ipc.ServerRpcController;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SampleServiceTest {
  @Test
  void blockedSampleReleasesItsHandlerAndLaterRequestsStartNoOther() {
    CompletableFuture<ServerSample> sample = new CompletableFuture<>();
    AtomicInteger startCount = new AtomicInteger();
    Service service =
        createService(
            (purpose, pass) -> {
              startCount.incrementAndGet();
              return sample.join();
            });

    // Agents take any other class for a reported failure, which forbids a stored sample.
    for (int count = 0; count < 50; count++) {
      assertThatThrownBy(() -> requestSample(service)).isExactlyInstanceOf(IOException.class);
    }
    assertThat(startCount).hasValue(1);

    sample.complete(
        new ServerSample("server", List.of(), 0, Set.of(), List.of(), Set.of(), 0, Set.of(), 1));
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> requestSample(service));
  }

  @Test
  void failedSampleIsAReportedFailure() {
    Service service =
        createService(
            (purpose, pass) -> {
              throw new IOException("the spool is full");
            });

    assertThatThrownBy(() -> requestSample(service))
        .isInstanceOf(DoNotRetryIOException.class)
        .hasMessageContaining("the spool is full");
  }

  private static Service createService(SampleService.Sampler sampler) {
    return SampleService.createServices(() -> null, sampler).get(0);
  }

  /** An empty request is one for capture. */
  private static void requestSample(Service service) throws IOException {
    var method = service.getDescriptorForType().getMethods().get(0);
    ServerRpcController controller = new ServerRpcController();
    service.callMethod(method, controller, service.getRequestPrototype(method), reply -> {});
    controller.checkFailed();
  }
}
