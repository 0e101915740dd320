package dev.tallow.devcluster.packet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PacketQueueTest {
  /** Returns the senders of the packets that leave a buffer of four bytes, in order. */
  private static List<Integer> listSenders(int shardCount, int... senderIndexes) {
    PacketQueue queue = new PacketQueue(shardCount);
    for (int senderIndex : senderIndexes) {
      queue.addPacket(senderIndex, new byte[] {(byte) senderIndex}, 4);
    }
    return Stream.generate(queue::pollPacket)
        .takeWhile(Objects::nonNull)
        .map(packet -> (int) packet[0])
        .toList();
  }

  @Test
  void oneShardKeepsTheOrderAndDropsTheLastPackets() {
    assertThat(listSenders(1, 0, 0, 0, 1, 1)).containsExactly(0, 0, 0, 1);
  }

  @Test
  void shardsTakeTurnsAndDropOnlyTheirOwnExcess() {
    assertThat(listSenders(2, 0, 0, 0, 1, 1)).containsExactly(0, 1, 0, 1);
  }
}
