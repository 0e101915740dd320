package dev.tallow.common.store;

import com.google.common.net.UrlEscapers;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects that this member cannot write to a store while another can. Each member replaces an
 * object periodically. If the store refuses all writes, such as when it is full, no member fails.
 */
public final class WriteProbe {
  private static final String PREFIX = "probe-";
  private static final int MAX_MISSED_WRITES = 2;

  private final ObjectStore store;
  private final Ownership membership;
  private final Map<String, ObjectStore.Entry> lastEntries = new HashMap<>();

  /** How often each other member has written since this one did. */
  private final Map<String, Integer> writeCounts = new ConcurrentHashMap<>();

  public WriteProbe(ObjectStore store, Ownership membership) {
    this.store = store;
    this.membership = membership;
  }

  /** Replaces this member's object, unless it is the only member. It may block. */
  public void writeObject() throws IOException {
    if (membership.hasOtherMember() || !writeCounts.isEmpty()) {
      store.replace(BalancedOwnership.DIRECTORY + "/" + getOwnName(), new byte[1]);
      writeCounts.clear();
    }
  }

  /** Throws if the store is unreadable, or accepts only the writes of other members. */
  public synchronized void checkAccess() throws IOException {
    for (ObjectStore.Entry entry : store.list(BalancedOwnership.DIRECTORY)) {
      if (entry.name().startsWith(PREFIX) && !entry.name().equals(getOwnName())) {
        ObjectStore.Entry previous = lastEntries.put(entry.name(), entry);
        if (previous != null && !previous.equals(entry)) {
          writeCounts.merge(entry.name(), 1, Integer::sum);
        }
      }
    }
    if (writeCounts.values().stream().anyMatch(count -> count > MAX_MISSED_WRITES)) {
      throw new IOException(
          "the writes of " + membership.getSelf() + " fail or block, and another member's succeed");
    }
  }

  private String getOwnName() {
    return PREFIX + UrlEscapers.urlFormParameterEscaper().escape(membership.getSelf());
  }
}
