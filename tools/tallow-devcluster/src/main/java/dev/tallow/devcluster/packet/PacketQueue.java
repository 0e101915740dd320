package dev.tallow.devcluster.packet;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tail-drop queues that divide one buffer equally. The nonempty ones take turns, one packet each.
 * Not thread-safe.
 */
final class PacketQueue {
  private final List<Shard> shards;
  private final Deque<Shard> nonemptyShards = new ArrayDeque<>();

  private static final class Shard {
    final Deque<byte[]> packets = new ArrayDeque<>();
    long byteCount;
  }

  PacketQueue(int shardCount) {
    shards = Stream.generate(Shard::new).limit(shardCount).toList();
  }

  /** Drops {@code packet} if its shard holds its share of {@code bufferBytes} already. */
  void addPacket(int senderIndex, byte[] packet, double bufferBytes) {
    Shard shard = shards.get(senderIndex % shards.size());
    if (shard.byteCount < bufferBytes / shards.size()) {
      if (shard.packets.isEmpty()) {
        nonemptyShards.addLast(shard);
      }
      shard.packets.addLast(packet);
      shard.byteCount += packet.length;
    }
  }

  byte @Nullable [] pollPacket() {
    Shard shard = nonemptyShards.pollFirst();
    if (shard == null) {
      return null;
    }
    byte[] packet = shard.packets.removeFirst();
    shard.byteCount -= packet.length;
    if (!shard.packets.isEmpty()) {
      nonemptyShards.addLast(shard);
    }
    return packet;
  }
}
