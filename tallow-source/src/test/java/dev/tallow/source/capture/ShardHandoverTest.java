package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardHandoverTest {
  private static final InstantSource CLOCK = InstantSource.fixed(Instant.EPOCH);

  private Shards shards;
  private Shard shard;

  private record Membership(String getSelf, List<String> getMembers, List<String> getSlowMembers)
      implements Ownership {}

  @BeforeEach
  void openShards(@TempDir Path directory) throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "10GB", "capture.shards", "6"));
    shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    shard = shards.listShards().get(0);
  }

  @Test
  void onlyTheShardsOfSlowAgentsMoveAndEachToAnotherAgent() {
    List<String> members = List.of("b", "d", "e", "f");
    assertThat(List.of("a", "b", "c", "d", "e", "f"))
        .map(
            self ->
                shards.listOwnedShards(new Membership(self, members, List.of("a", "c"))).stream()
                    .map(Shard::getIndex)
                    .toList())
        .containsExactly(
            List.of(), List.of(0, 1), List.of(), List.of(2, 3), List.of(4), List.of(5));
  }

  /** Makes the fence of {@code writer} lose a race against a commit of another process. */
  private void loseFence(ShardWriter writer) throws IOException {
    ShardState base = new ShardWriter(shard, CLOCK).acquireBase(shard.refresh()).orElseThrow();
    assertThat(new ShardWriter(shard, CLOCK).acquireBase(base)).isPresent();
    assertThat(writer.acquireBase(base)).isEmpty();
  }

  @Test
  void lastCommitOfTheFormerOwnerDelaysNoFence() throws IOException {
    ShardWriter successor = new ShardWriter(shard, CLOCK);
    loseFence(successor);
    assertThat(successor.acquireBase(shard.refresh())).isPresent();
  }

  @Test
  void secondConflictLetsTheOtherProcessFinishItsPass() throws IOException {
    ShardWriter writer = new ShardWriter(shard, CLOCK);
    loseFence(writer);
    assertThat(writer.acquireBase(shard.refresh())).isPresent();
    loseFence(writer);
    assertThat(writer.acquireBase(shard.refresh())).isEmpty();
  }
}
