package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchReplayTest {
  @Test
  void streamsAreReadConcurrently() throws IOException {
    Set<String> servers = Set.of("a", "b");
    CountDownLatch reads = new CountDownLatch(servers.size());
    WalPosition start = new WalPosition("file", 0);
    WalPosition end = new WalPosition("file", 1);
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("listServers")) {
                return servers;
              }
              reads.countDown();
              assertThat(reads.await(1, TimeUnit.MINUTES)).as("the other read began").isTrue();
              return new WalSource.Read(List.of(), end, true, 0, List.of());
            });
    List<HeldBatch.ReadRange> ranges =
        servers.stream()
            .map(server -> new HeldBatch.ReadRange(server, "wal", start, end, 0, 1, 0))
            .toList();

    try (TaskRunner tasks = new TaskRunner()) {
      new BatchReplay(source, tasks.newExecutor("replay", servers.size()))
          .replayBatch(new HeldBatch("batch", new HeldBatch.Holder("", ""), ranges), Set.of());
    }

    assertThat(reads.getCount()).isZero();
  }
}
