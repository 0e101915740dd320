package dev.tallow.hbase.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestCoalescerTest {
  private final BlockingQueue<List<String>> requests = new LinkedBlockingQueue<>();
  private final CountDownLatch slowReply = new CountDownLatch(1);
  private final RequestCoalescer<String, Integer> coalescer = new RequestCoalescer<>(this::send);

  private List<Integer> send(List<String> items) throws IOException {
    requests.add(items);
    if (items.contains("slow")) {
      Uninterruptibles.awaitUninterruptibly(slowReply);
    }
    if (items.contains("failing")) {
      throw new IOException("injected failure");
    }
    return items.stream().map(String::length).toList();
  }

  @AfterEach
  void releaseSlowRequest() {
    slowReply.countDown();
  }

  private void startSlowRequest() throws InterruptedException {
    coalescer.addItem("slow", 1);
    coalescer.flushItems();
    assertThat(requests.take()).containsExactly("slow");
  }

  @Test
  void itemsThatArriveDuringARequestShareTheNext() throws Exception {
    startSlowRequest();
    var first = coalescer.addItem("a", 1);
    coalescer.flushItems();
    var second = coalescer.addItem("bb", 1);
    coalescer.flushItems();
    slowReply.countDown();

    assertThat(requests.take()).containsExactly("a", "bb");
    assertThat(List.of(first.waitForReply(), second.waitForReply())).containsExactly(1, 2);
  }

  @Test
  void slowRequestBlocksNoLaterItem() throws Exception {
    startSlowRequest();

    assertThat(coalescer.sendItem("abc", 1)).isEqualTo(3);
  }

  @Test
  void fullRequestsAreLimitedInNumberAndSize() throws Exception {
    for (int index = 0; index < 4; index++) {
      coalescer.addItem("slow", 1 << 20);
      assertThat(requests.take()).containsExactly("slow");
    }
    List.of("a", "b", "c").forEach(item -> coalescer.addItem(item, 2 << 20));
    slowReply.countDown();

    assertThat(List.of(requests.take(), requests.take()))
        .containsExactlyInAnyOrder(List.of("a", "b"), List.of("c"));
  }

  @Test
  void blockedRequestsAtTheLimitBlockNoLaterItem() throws Exception {
    for (int index = 0; index < 4; index++) {
      coalescer.addItem("slow", 1 << 20);
    }

    assertThat(coalescer.sendItem("abc", 1)).isEqualTo(3);
  }

  @Test
  void failedRequestIsNotRepeated() throws Exception {
    var other = coalescer.addItem("a", 1);

    assertThatThrownBy(() -> coalescer.sendItem("failing", 1)).hasMessage("injected failure");
    assertThatThrownBy(other::waitForReply).hasMessage("injected failure");
    assertThat(coalescer.sendItem("b", 1)).isOne();
    assertThat(requests).containsExactly(List.of("a", "failing"), List.of("b"));
  }
}
