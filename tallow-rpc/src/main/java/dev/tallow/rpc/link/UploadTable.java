package dev.tallow.rpc.link;

import com.google.common.cache.CacheBuilder;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a server's requests by {@code link.receive-buffer}, and keeps interrupted
 * ones until their agent resumes them or their memory is needed. Thread-safe.
 */
final class UploadTable {
  /** Requests up to this size may use a reserve beyond the buffer, which bulk data cannot fill. */
  private static final int MAX_SMALL_REQUEST_BYTES = 256 << 10;

  private static final long SMALL_REQUEST_RESERVE_BYTES = 32 << 20;
  private static final int MAX_RESPONSE_COUNT = 4096;
  private static final int MAX_KEPT_RESPONSE_BYTES = 4096;

  private final Supplier<Settings> settings;
  private final Map<Key, Upload> resumable = new HashMap<>();
  private final Map<Upload, Key> keys = new HashMap<>();

  /** Oldest first. */
  private final Set<Upload> interrupted = new LinkedHashSet<>();

  /** Handled requests, so that a lost response does not cost the whole payload again. */
  private final Map<Key, Upload> completed =
      CacheBuilder.newBuilder().maximumSize(MAX_RESPONSE_COUNT).<Key, Upload>build().asMap();

  private long usedBytes;

  private record Key(String agent, long checksum) {}

  UploadTable(Supplier<Settings> settings) {
    this.settings = settings;
  }

  /**
   * Returns the upload that {@code open} resumes, or a new one, assigned to {@code session}.
   *
   * @param lane fulls may fill only half of the buffer, so they never keep log out
   * @throws IOException if the buffer is full
   */
  synchronized Upload open(AgentSession session, String agent, Frame.Open open, Lane lane)
      throws IOException {
    Key key = new Key(agent, open.key());
    Upload upload = open.resume() ? resumable.getOrDefault(key, completed.get(key)) : null;
    if (upload == null) {
      reserve((long) open.headerLength() + open.payloadLength(), lane);
      upload = new Upload(open);
      keys.put(upload, key);
      if (open.key() != 0) {
        resumable.put(key, upload);
        completed.remove(key);
      }
    }
    interrupted.remove(upload);
    upload.assignTo(session);
    return upload;
  }

  private void reserve(long byteCount, Lane lane) throws IOException {
    long bufferBytes = settings.get().get(LinkSettings.RECEIVE_BUFFER);
    long limitBytes =
        byteCount <= MAX_SMALL_REQUEST_BYTES
            ? bufferBytes + SMALL_REQUEST_RESERVE_BYTES
            : bufferBytes / (lane == Lane.LOG ? 1 : 2);
    while (usedBytes + byteCount > limitBytes && !interrupted.isEmpty()) {
      release(interrupted.iterator().next());
    }
    if (usedBytes + byteCount > limitBytes) {
      throw new IOException(
          "no buffer space for a request of %d bytes beside %d in use; raise %s if this persists"
              .formatted(byteCount, usedBytes, LinkSettings.RECEIVE_BUFFER.key()));
    }
    usedBytes += byteCount;
  }

  /** Handles the loss of the session that was receiving {@code upload}. */
  synchronized void interrupt(AgentSession session, Upload upload) {
    if (upload.detachFrom(session)) {
      if (upload.getKey() == 0) {
        release(upload);
      } else {
        interrupted.add(upload);
      }
    }
  }

  /** Frees a handled upload; {@code response} is null if its handler failed. */
  synchronized void complete(Upload upload, byte @Nullable [] response) {
    if (upload.getKey() != 0 && response != null && response.length <= MAX_KEPT_RESPONSE_BYTES) {
      completed.put(Objects.requireNonNull(keys.get(upload)), upload);
    }
    release(upload);
  }

  private void release(Upload upload) {
    usedBytes -= upload.getLength();
    interrupted.remove(upload);
    resumable.remove(keys.remove(upload), upload);
  }
}
