package dev.tallow.common.link;

import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Whether a server hears an agent or, in the spool, an agent reaches a server. An {@link
 * AgentLinkReport} in the repository cannot show an outage: no newer one arrives, and on a slow
 * link it stays valid for up to 68 s.
 */
public record LinkPresence(long expiresAt, boolean connected) {
  private static final String DIRECTORY = "status/presence";
  private static final long RENEWAL_INTERVAL_MILLIS = 3_000;
  private static final long LIFETIME_MILLIS = 10_000;

  /** Stores one server's presence when it changes or is due for renewal. Not thread-safe. */
  public static final class Publisher {
    private final Storage repository;
    private final String name;
    private LinkPresence stored = new LinkPresence(0, false);

    public Publisher(Storage repository, String server) {
      this.repository = repository;
      this.name = DIRECTORY + "/" + formatName(server);
    }

    public void publishPresence(boolean connected, long now) throws IOException {
      LinkPresence presence = new LinkPresence(now + LIFETIME_MILLIS, connected);
      if (connected != stored.connected()
          || Math.abs(presence.expiresAt() - stored.expiresAt()) >= RENEWAL_INTERVAL_MILLIS) {
        repository.objects().replace(name, repository.documents().encode(presence));
        stored = presence;
      }
    }
  }

  public boolean isConnectedAt(long time) {
    return connected && expiresAt >= time;
  }

  /** Reads the link's status at the remote site, where it is up only if a server hears an agent. */
  public static LinkStatus readStatus(Storage repository, long now) throws IOException {
    LinkStatus reported = LinkStatus.read(repository, now);
    boolean isConnected =
        LinkStatus.readAdvisory(repository, DIRECTORY, LinkPresence.class).values().stream()
            .anyMatch(presence -> presence.isConnectedAt(now));
    return isConnected
        ? reported
        : new LinkStatus(
            false, reported.bandwidth(), 0, reported.sentBytes(), Map.of(), reported.capacity());
  }

  /** Reads the stored presences of {@code processes}, expired or not. */
  public static Map<String, LinkPresence> readPresences(Storage storage, List<String> processes)
      throws IOException {
    Map<String, LinkPresence> stored =
        LinkStatus.readAdvisory(storage, DIRECTORY, LinkPresence.class);
    Map<String, LinkPresence> presences = new HashMap<>();
    processes.forEach(
        process -> presences.computeIfAbsent(process, name -> stored.get(formatName(name))));
    return presences;
  }

  static String formatName(String process) {
    return HexFormat.of().formatHex(process.getBytes(StandardCharsets.UTF_8));
  }
}
