package dev.tallow.common.link;

import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stall;
import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves the tenants of an agent that cannot reach the servers to the agents that can. Each agent
 * stores its {@link LinkPresence} in the spool. One that stores none, such as an agent of an
 * earlier release, neither gives nor takes a tenant. Only one thread may call {@link
 * #updateAgents}.
 */
public final class ConnectedAgents {
  /** Agents notice the end of an outage at different times. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(30);

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  private final Ownership membership;
  private final Storage spool;
  private final InstantSource clock;
  private final Stalls stalls;
  private final LinkPresence.Publisher publisher;

  /** Since when each agent has had no link while another had one. */
  private final Map<String, Long> disconnectionTimes = new HashMap<>();

  private volatile Takeover takeover = Takeover.NONE;

  /** The keys of the agents {@code from} belong to the agents {@code to}. */
  private record Takeover(Set<String> from, Set<String> to) {
    static final Takeover NONE = new Takeover(Set.of(), Set.of());
  }

  public ConnectedAgents(Ownership membership, Storage spool, InstantSource clock, Stalls stalls) {
    this.membership = membership;
    this.spool = spool;
    this.clock = clock;
    this.stalls = stalls;
    this.publisher = new LinkPresence.Publisher(spool, membership.getSelf());
  }

  /** Stores whether this agent is {@code connected}, and reads the same of the others. */
  public void updateAgents(boolean connected) throws IOException {
    long now = clock.millis();
    Set<String> up = new HashSet<>();
    Set<String> down = new HashSet<>();
    List<String> slowMembers = membership.getSlowMembers();
    List<String> members = new ArrayList<>(membership.getMembers());
    members.addAll(slowMembers);
    if (members.size() > 1) {
      publisher.publishPresence(connected, now);
      LinkPresence.readPresences(spool, members)
          .forEach(
              (agent, presence) -> {
                if (presence.expiresAt() + MAX_CLOCK_SKEW.toMillis() >= now) {
                  (presence.connected() ? up : down).add(agent);
                }
              });
    }
    // A slow agent takes tenants only if no other has a link.
    if (!slowMembers.containsAll(up)) {
      slowMembers.forEach(up::remove);
    }
    if (up.isEmpty()) {
      down.clear();
    }

    disconnectionTimes.keySet().retainAll(down);
    down.removeIf(
        agent ->
            now - disconnectionTimes.computeIfAbsent(agent, key -> now)
                < TAKEOVER_DELAY.toMillis());
    Takeover next = down.isEmpty() ? Takeover.NONE : new Takeover(down, up);
    if (!next.equals(takeover)) {
      // A new owner was not notified of the previous owner's commits.
      spool.notifications().invalidateAll();
      takeover = next;
    }

    if (down.contains(membership.getSelf())) {
      stalls.report(
          new Stall(
              "link-connection",
              null,
              now,
              "this agent reaches no server, so other agents have taken its tenants",
              "check this agent's network, its link settings and its certificate"));
    } else {
      stalls.clear("link-connection", null);
    }
  }

  /** Returns {@code base} with the keys of disconnected agents moved. They still capture WALs. */
  public Ownership reassignKeys(Ownership base) {
    return new Ownership() {
      @Override
      public String getSelf() {
        return base.getSelf();
      }

      @Override
      public List<String> getMembers() {
        return base.getMembers();
      }

      @Override
      public List<String> getSlowMembers() {
        return base.getSlowMembers();
      }

      @Override
      public String getOwner(String key) {
        Takeover current = takeover;
        String owner = base.getOwner(key);
        return current.from().contains(owner) ? Ownership.selectOwner(current.to(), key) : owner;
      }
    };
  }

  /**
   * Returns the members over which servers spread work. It omits a disconnected agent, even this
   * one.
   */
  public Ownership filterMembers() {
    return new Ownership() {
      @Override
      public String getSelf() {
        return membership.getSelf();
      }

      @Override
      public List<String> getMembers() {
        List<String> members = membership.getMembers();
        Takeover current = takeover;
        List<String> connected =
            members.stream().filter(agent -> !current.from().contains(agent)).toList();
        if (!connected.isEmpty()) {
          return connected;
        }
        List<String> slow =
            membership.getSlowMembers().stream().filter(current.to()::contains).toList();
        return slow.isEmpty() ? members : slow;
      }
    };
  }
}
