package dev.tallow.remote.failover;

import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantLoops;
import java.io.IOException;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Registers a tenant that only its standby still names, because the repository is older than the
 * tenant and no agent ships its log. The applier then finds the copy ahead of the catalog, and
 * keeps it for a promotion. Not thread-safe.
 */
public final class LostStandbys {
  private final Repository repository;
  private final Cluster cluster;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private Set<TenantId> previousCandidates = Set.of();

  /** The remote HBase. */
  @FunctionalInterface
  public interface Cluster {
    /** Lists the tenant ids in the fences of the namespaces that an applier holds. */
    List<TenantId> listStandbys() throws IOException;
  }

  public LostStandbys(
      Repository repository, Cluster cluster, Supplier<Settings> settings, InstantSource clock) {
    this.repository = repository;
    this.cluster = cluster;
    this.settings = settings;
    this.clock = clock;
  }

  /** Acts on the copies that two consecutive calls find, so that a running source comes first. */
  public void registerTenants(Predicate<String> isOwned) throws IOException {
    Set<TenantId> previous = previousCandidates;
    Set<TenantId> candidates = new HashSet<>();
    previousCandidates = candidates;
    List<TenantId> holders = listStandbys();
    Set<TenantId> known = Set.copyOf(repository.listTenants());
    TenantLoops.runEach(
        holders.stream()
            .filter(holder -> !known.contains(holder) && isOwned.test(holder.name()))
            .filter(holder -> SelectionSettings.isIncluded(settings.get(), holder.name()))
            .toList(),
        holder -> {
          candidates.add(holder);
          if (previous.contains(holder) && isLost(holder)) {
            String message =
                "the repository lacks tenant %s and its backups; its standby can be promoted"
                    .formatted(holder);
            repository
                .open(holder)
                .recordEvent(
                    Event.of(clock.millis(), Event.Type.REPOSITORY_LOSS, holder.name(), message));
          }
        });
  }

  /** A site without standbys works while its HBase is down. */
  private List<TenantId> listStandbys() {
    try {
      return cluster.listStandbys();
    } catch (IOException e) {
      LoggerFactory.getLogger(LostStandbys.class)
          .warn("cannot list the standby namespaces: {}", e.toString());
      return List.of();
    }
  }

  /** The applier of a later id reports the copy itself. */
  private boolean isLost(TenantId holder) throws IOException {
    return repository.refreshTenants().stream()
            .noneMatch(id -> id.name().equals(holder.name()) && id.compareTo(holder) >= 0)
        && !repository.isErased(holder);
  }
}
