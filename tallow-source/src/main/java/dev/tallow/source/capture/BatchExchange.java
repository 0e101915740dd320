package dev.tallow.source.capture;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MessageCipher;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Backoff;
import dev.tallow.common.work.Notifications;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this agent's batches in memory, serves them to the other agents, and reads theirs. An agent
 * that cannot read a batch asks its holder to store its batches for a while. It also carries the
 * shards' {@link CommitFeed}s. Thread-safe.
 */
public final class BatchExchange {
  private static final Logger LOG = LoggerFactory.getLogger(BatchExchange.class);
  private static final String SPILL_TOPIC = "batch-spill/";
  private static final String REQUEST_NAME = "a request for a held batch";

  /** Each attempt to hold batches delays an agent that cannot connect by a pass or two. */
  private static final Backoff SUSPENSION =
      new Backoff(Duration.ofSeconds(15), Duration.ofHours(1));

  private static final long FAILURE_MEMORY_MILLIS = 10_000;

  /** By the topic that reported the failure. */
  private final Map<String, Long> failureTimes = new ConcurrentHashMap<>();

  private final BatchMemory memory = new BatchMemory();
  private final Map<String, CommitFeed> feedsByShard = new ConcurrentHashMap<>();
  private final DocumentFormat documents;
  private final Notifications notifications;
  private final Supplier<Settings> settings;
  private final String key = MessageCipher.generateKey();
  private volatile @Nullable Connection connection;
  private int suspensionCount;
  private long suspensionTime;

  private record Connection(PeerTransport transport, InstantSource clock) {}

  BatchExchange(Storage storage, Supplier<Settings> settings) {
    this.documents = storage.documents();
    this.notifications = storage.notifications();
    this.settings = settings;
  }

  /** Until this call, every batch is stored. */
  public void connectPeers(PeerTransport transport, InstantSource clock) {
    connection = new Connection(transport, clock);
    notifications.subscribe(formatTopic(transport.getAddress()), topic -> suspendHolding(clock));
    notifications.subscribe(SPILL_TOPIC, topic -> failureTimes.put(topic, clock.millis()));
  }

  /** Whether any agent has just failed to read from {@code holder}. */
  boolean wasUnreachable(HeldBatch.Holder holder) {
    Connection current = connection;
    if (current != null) {
      long now = current.clock().millis();
      failureTimes.values().removeIf(time -> Math.abs(now - time) > FAILURE_MEMORY_MILLIS);
    }
    return failureTimes.containsKey(formatTopic(holder.address()));
  }

  private static String formatTopic(String address) {
    return SPILL_TOPIC + address + "/";
  }

  private synchronized void suspendHolding(InstantSource clock) {
    if (!isSuspended()) {
      long sinceMillis = Math.abs(clock.millis() - suspensionTime);
      boolean isRepeated =
          suspensionCount > 0 && sinceMillis < 2 * SUSPENSION.getDelay(suspensionCount).toMillis();
      suspensionCount = isRepeated ? suspensionCount + 1 : 1;
      suspensionTime = clock.millis();
      LOG.warn(
          "another agent cannot read this agent's batches at {}, so they are stored for {} s",
          CaptureSettings.PEER_LISTEN.key(),
          SUSPENSION.getDelay(suspensionCount).toSeconds());
    }
  }

  /** Whether another agent has asked for the held batches to be stored. */
  synchronized boolean isSuspended() {
    Connection current = connection;
    return current != null
        && suspensionCount > 0
        && Math.abs(current.clock().millis() - suspensionTime)
            < SUSPENSION.getDelay(suspensionCount).toMillis();
  }

  /** Returns the bytes that may still be held. */
  long getFreeBytes() {
    return connection == null || isSuspended() ? 0 : getLimitBytes() - memory.getUsedBytes();
  }

  /** The JVM limits direct buffers to the size of the heap, and the link needs some too. */
  long getLimitBytes() {
    return Math.min(
        settings.get().get(CaptureSettings.MEMORY), Runtime.getRuntime().maxMemory() / 4);
  }

  /** Returns empty if there is no memory for the batch. */
  Optional<HeldBatch.Holder> tryHold(String name, List<byte[]> pieces) {
    Connection current = connection;
    return current != null && memory.tryAdd(name, pieces, getLimitBytes())
        ? Optional.of(new HeldBatch.Holder(current.transport().getAddress(), key))
        : Optional.empty();
  }

  BatchMemory getMemory() {
    return memory;
  }

  /** Reads from the holder. No failure means that the cells are lost, since the WALs have them. */
  byte[] fetchRange(HeldBatch batch, int offset, int length) throws IOException {
    try {
      byte[] content = callPeer(batch.holder(), batch.name(), offset, length, getTransport()::call);
      if (content.length == length) {
        return content;
      }
    } catch (IOException e) {
      notifications.publish(formatTopic(batch.holder().address()));
      throw new IOException(
          "cannot read %s from %s: %s".formatted(batch.name(), batch.holder(), e));
    }
    throw new IOException("%s no longer holds %s".formatted(batch.holder(), batch.name()));
  }

  void serveFeed(Shard shard) {
    feedsByShard.put(shard.getDirectory(), shard.getFeed());
  }

  /** Whether {@code holder} is another process, which this one can call. */
  boolean isPeer(HeldBatch.Holder holder) {
    return connection != null && !holder.key().equals(key);
  }

  /**
   * Calls {@link CommitFeed#waitForEntry} of {@code writer}. Release 0.5.0 has none, so it fails.
   */
  CommitFeed.Entry fetchCommit(
      HeldBatch.Holder writer, String shardDirectory, int knownSequence, Duration timeout)
      throws IOException {
    byte[] reply =
        callPeer(
            writer, shardDirectory, knownSequence, (int) timeout.toMillis(), getTransport()::poll);
    return documents.decode(shardDirectory, reply, CommitFeed.Entry.class);
  }

  private PeerTransport getTransport() throws IOException {
    Connection current = connection;
    if (current == null) {
      throw new IOException("this process has no connection to other agents");
    }
    return current.transport();
  }

  private interface PeerCall {
    byte[] call(String address, byte[] request) throws IOException;
  }

  /** A request is a batch with an offset and a length, or a shard with a sequence and a timeout. */
  private static byte[] callPeer(
      HeldBatch.Holder peer, String name, int position, int limit, PeerCall call)
      throws IOException {
    MessageCipher cipher = new MessageCipher(peer.key());
    ByteArrayDataOutput request = ByteStreams.newDataOutput();
    request.writeUTF(name);
    request.writeInt(position);
    request.writeInt(limit);
    byte[] reply = call.call(peer.address(), cipher.encrypt(REQUEST_NAME, request.toByteArray()));
    return cipher.decrypt(name + "@" + position, reply);
  }

  /** Answers a {@link PeerTransport#call}; fails if the caller lacks this agent's key. */
  public byte[] serveRequest(byte[] request) throws IOException {
    MessageCipher cipher = new MessageCipher(key);
    DataInput input =
        new DataInputStream(new ByteArrayInputStream(cipher.decrypt(REQUEST_NAME, request)));
    String name = input.readUTF();
    int position = input.readInt();
    int limit = input.readInt();
    CommitFeed feed = feedsByShard.get(name);
    byte[] reply =
        feed == null
            ? memory.readRange(name, position, limit).orElse(new byte[0])
            : documents.encode(feed.waitForEntry(position, Duration.ofMillis(limit)));
    return cipher.encrypt(name + "@" + position, reply);
  }
}
