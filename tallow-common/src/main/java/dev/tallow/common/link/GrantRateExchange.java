package dev.tallow.common.link;

import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells a server's {@link LinkArbiter} the rates that the other servers grant, through the
 * repository. An idle arbiter reads and writes nothing. Not thread-safe.
 */
public final class GrantRateExchange {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final String DIRECTORY = "status/grants";

  private final LinkArbiter arbiter;
  private final Storage repository;
  private final Ownership ownership;
  private final InstantSource clock;
  private long lastTime;
  private long lastGrantedBytes;

  /** What one arbiter granted in the interval that ended at {@code time}. */
  record GrantRate(long time, long bytesPerSecond) {}

  public GrantRateExchange(
      LinkArbiter arbiter, Storage repository, Ownership ownership, InstantSource clock) {
    this.arbiter = arbiter;
    this.repository = repository;
    this.ownership = ownership;
    this.clock = clock;
    this.lastTime = clock.millis();
  }

  /** Call it once in each {@link #INTERVAL}. */
  public void exchangeRates() throws IOException {
    long now = clock.millis();
    long grantedBytes = arbiter.getGrantedBytes();
    long rate =
        (grantedBytes - lastGrantedBytes) * 1000 / Math.max(INTERVAL.toMillis(), now - lastTime);
    lastTime = now;
    lastGrantedBytes = grantedBytes;
    String self = ownership.getSelf();
    List<String> peers =
        ownership.getMembers().stream().filter(member -> !member.equals(self)).toList();
    if (rate == 0 || peers.isEmpty()) {
      return;
    }
    Map<String, GrantRate> stored = LinkStatus.readAdvisory(repository, DIRECTORY, GrantRate.class);
    arbiter.setPeerRates(
        peers.stream()
            .map(peer -> stored.get(LinkPresence.formatName(peer)))
            .filter(Objects::nonNull)
            .filter(peer -> Math.abs(now - peer.time()) <= LinkArbiter.PEER_RATE_LIFETIME_MILLIS)
            .map(GrantRate::bytesPerSecond)
            .toList());
    repository
        .objects()
        .replace(
            DIRECTORY + "/" + LinkPresence.formatName(self),
            repository.documents().encode(new GrantRate(now, rate)));
  }
}
