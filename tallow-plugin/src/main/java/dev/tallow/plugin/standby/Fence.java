package dev.tallow.plugin.standby;

import dev.tallow.plugin.RemoteRegion;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hbase.thirdparty.com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a standby namespace, stored as a property of its descriptor.
 *
 * @param session the hash of a secret that the writer's connections present, because any client can
 *     read the property. A session is never used for two epochs of one namespace, so it stands for
 *     the epoch in requests that cannot carry attributes of their own.
 * @param promoted whether the namespace is now writable for everyone except appliers
 */
public record Fence(long incarnation, long epoch, String session, boolean promoted) {
  /** The namespace property. */
  public static final String PROPERTY = "tallow.standby.fence";

  /**
   * The namespace property of a former standby: the greatest timestamp of a tombstone that the log
   * may lack.
   */
  public static final String STALE_TIMESTAMP_PROPERTY = "tallow.standby.max-stale-timestamp";

  /**
   * The namespace property of a former standby: the greatest sequence id of its recorded purges.
   * Its clients write above that id.
   */
  public static final String PURGED_SEQUENCE_ID_PROPERTY = "tallow.standby.max-purged-sequence-id";

  /** The space limits of a new primary, until its stale tombstones are compacted. */
  public static final String SPACE_LIMITS_PROPERTY = "tallow.deferred.space-limits";

  /**
   * The namespace property of a promoted copy that a failback has made read-only: the incarnation
   * of the copy's own tenant id.
   */
  public static final String FROZEN_BRANCH_PROPERTY = "tallow.standby.frozen-branch";

  /** The connection attribute that holds an applier's session. Release 0.4.0 reads only this. */
  public static final String SESSION_ATTRIBUTE = "tallow.standby.session";

  /** The connection attribute that holds the secret of an applier's session. */
  public static final String SECRET_ATTRIBUTE = RemoteRegion.SECRET_ATTRIBUTE;

  /** A Get with this attribute makes a region reload its fence and drain its writes. */
  public static final String RELOAD_ATTRIBUTE = "tallow.standby.reload";

  /** The value of a tombstone that the next major compaction removes. */
  public static final String PURGE_VALUE = "tallow.standby.purge";

  private static final Pattern FORMAT =
      Pattern.compile("1:(\\d{1,18}):(\\d{1,18}):([\\w-]+):(standby|promoted)");

  /** Returns the namespace's fence, or null if it has none. */
  public static @Nullable Fence find(NamespaceDescriptor namespace) throws DoNotRetryIOException {
    String text = namespace.getConfigurationValue(PROPERTY);
    if (text == null) {
      return null;
    }
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new DoNotRetryIOException(
          "namespace %s has %s='%s', which this release of Tallow cannot read"
              .formatted(namespace.getName(), PROPERTY, text));
    }
    return new Fence(
        Long.parseLong(matcher.group(1)),
        Long.parseLong(matcher.group(2)),
        matcher.group(3),
        matcher.group(4).equals("promoted"));
  }

  public String format() {
    return "1:" + incarnation + ":" + epoch + ":" + session + (promoted ? ":promoted" : ":standby");
  }

  /** Whether the current RPC replaces {@code current} with a later fence of its own session. */
  static boolean isTakeover(@Nullable Fence current, @Nullable Fence proposed) {
    return proposed != null
        && proposed.session.equals(findCallerSession())
        && (current == null
            || (!current.promoted && !proposed.promoted && proposed.supersedes(current)));
  }

  /** Throws if {@code proposed} would replace a promoted fence of a greater epoch. */
  static void checkEpoch(String namespace, @Nullable Fence current, @Nullable Fence proposed)
      throws DoNotRetryIOException {
    if (current != null && proposed != null && current.promoted && proposed.epoch < current.epoch) {
      throw new DoNotRetryIOException(
          "epoch %d of namespace %s was superseded by epoch %d"
              .formatted(proposed.epoch, namespace, current.epoch));
    }
  }

  Fence withoutPromotion() {
    return new Fence(incarnation, epoch, session, false);
  }

  private boolean supersedes(Fence other) {
    return incarnation != other.incarnation ? incarnation > other.incarnation : epoch > other.epoch;
  }

  static boolean isStandby(@Nullable Fence fence) {
    return fence != null && !fence.promoted;
  }

  /** Returns the session that {@code secret} proves. */
  public static String computeSession(byte[] secret) {
    return Hashing.sha256().hashBytes(secret).toString();
  }

  /** Returns the session of the current RPC, or null if its client is not an applier. */
  static @Nullable String findCallerSession() {
    return RpcServer.getCurrentCall()
        .map(call -> call.getConnectionAttributes().get(SECRET_ATTRIBUTE))
        .map(Fence::computeSession)
        .orElse(null);
  }

  /** Throws unless the current RPC may change {@code namespace}, whose fence is {@code fence}. */
  static void checkCaller(String namespace, @Nullable Fence fence) throws DoNotRetryIOException {
    String caller = findCallerSession();
    String writer = fence == null || fence.promoted ? null : fence.session;
    if (Objects.equals(caller, writer)) {
      return;
    }
    throw new DoNotRetryIOException(
        caller == null
            ? "namespace %s is a read-only Tallow standby; 'tallow standby promote %1$s' makes it writable"
                .formatted(namespace)
            : "applier session %s is fenced off namespace %s".formatted(caller, namespace));
  }
}
