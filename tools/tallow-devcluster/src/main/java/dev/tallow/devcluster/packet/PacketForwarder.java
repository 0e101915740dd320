package dev.tallow.devcluster.packet;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One direction of a link under the kernel's TCP: independent packet loss, then a tail-drop queue
 * that drains at the link's rate, then a delay. The rate includes IP and TCP headers.
 */
public final class PacketForwarder {
  private static final int PROTOCOL_OFFSET = 9;
  private static final int TCP_PROTOCOL = 6;
  private static final int TCP_LENGTH_OFFSET = 12;
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** On a busy host, a thread that waits for a core would add delay to the link. */
  private static final int NICE_INCREMENT = -10;

  private final BlockingQueue<Packet> inFlight = new LinkedBlockingQueue<>();
  private final AtomicLong deliveredBytes = new AtomicLong();
  private volatile Parameters parameters = new Parameters(1, 0, 1);

  private record Packet(byte[] content, int senderIndex, long sendNanos) {}

  private record Parameters(double bytesPerNano, long delayNanos, double lossFraction) {}

  /**
   * Starts forwarding, until the process ends. All packets are lost until {@link #configure}.
   *
   * @param queueCount 1, or the number of {@code inputs} to give each its own queue
   */
  PacketForwarder(List<TunDevice> inputs, int queueCount, Consumer<byte[]> output) {
    ThreadFactory threads =
        new ThreadFactoryBuilder().setNameFormat("packets-%d").setDaemon(true).build();
    for (TunDevice input : inputs) {
      threads.newThread(() -> readPackets(input, inputs.indexOf(input))).start();
    }
    threads.newThread(() -> writePackets(new PacketQueue(queueCount), output)).start();
  }

  public void configure(double mbps, long rttMs, double lossPercent) {
    parameters =
        new Parameters(mbps / 8000, TimeUnit.MILLISECONDS.toNanos(rttMs) / 2, lossPercent / 100);
  }

  /** Returns the bytes of TCP payload, which compare with those of a relay of streams. */
  public long getDeliveredBytes() {
    return deliveredBytes.get();
  }

  private void readPackets(TunDevice input, int senderIndex) {
    Libc.nice(NICE_INCREMENT);
    while (true) {
      byte[] packet = input.readPacket();
      if (ThreadLocalRandom.current().nextDouble() >= parameters.lossFraction()) {
        inFlight.add(new Packet(packet, senderIndex, System.nanoTime()));
      }
    }
  }

  /** Simulates {@code queue} one delay in the past, when all of its arrivals are known. */
  private void writePackets(PacketQueue queue, Consumer<byte[]> output) {
    Libc.nice(NICE_INCREMENT);
    long idleAtNanos = System.nanoTime();
    while (true) {
      double bufferBytes = parameters.bytesPerNano() * QUEUE_NANOS;
      for (Packet next; (next = inFlight.peek()) != null && next.sendNanos() - idleAtNanos <= 0; ) {
        queue.addPacket(next.senderIndex(), inFlight.remove().content(), bufferBytes);
      }
      byte[] packet = queue.pollPacket();
      if (packet == null) {
        Packet next = Uninterruptibles.takeUninterruptibly(inFlight);
        packet = next.content();
        idleAtNanos = Math.max(idleAtNanos, next.sendNanos());
      }
      Parameters current = parameters;
      idleAtNanos += (long) (packet.length / current.bytesPerNano());
      long arrivalNanos = idleAtNanos + current.delayNanos();
      while (arrivalNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(arrivalNanos - System.nanoTime());
      }
      output.accept(packet);
      deliveredBytes.addAndGet(computePayloadBytes(packet));
    }
  }

  /** The IP and the TCP header each state their length, in units of four bytes. */
  private static int computePayloadBytes(byte[] packet) {
    if (packet[PROTOCOL_OFFSET] != TCP_PROTOCOL) {
      return 0;
    }
    int ipHeaderBytes = 4 * (packet[0] & 0xf);
    return packet.length
        - ipHeaderBytes
        - 4 * ((packet[ipHeaderBytes + TCP_LENGTH_OFFSET] >> 4) & 0xf);
  }
}
