package dev.tallow.remote.failover;

import com.google.common.collect.Maps;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantLoops;
import java.io.IOException;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Protects a promoted copy again when the repository has lost its branch, and has no origin whose
 * applier would record the promotion. Not thread-safe.
 */
public final class LostBranches {
  private final Repository repository;
  private final Cluster cluster;
  private final IoFutures.Mapper<String, Long> appliedTimes;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private Set<ListedCopy> previousCandidates = Set.of();

  /** The remote HBase. */
  @FunctionalInterface
  public interface Cluster {
    /** Lists the promoted namespaces, writable or frozen. */
    List<ListedCopy> listPromotedCopies() throws IOException;
  }

  /**
   * A promoted namespace.
   *
   * @param holder the tenant id in its fence
   * @param frozenBranch the incarnation of the branch whose failback froze it, or zero
   * @param writableEpoch the epoch in the fence of a writable copy, or zero
   */
  public record ListedCopy(TenantId holder, long frozenBranch, long writableEpoch) {}

  /** {@code appliedTimes} is {@link PromotedCopies#readAppliedTime}. */
  public LostBranches(
      Repository repository,
      Cluster cluster,
      IoFutures.Mapper<String, Long> appliedTimes,
      Supplier<Settings> settings,
      InstantSource clock) {
    this.repository = repository;
    this.cluster = cluster;
    this.appliedTimes = appliedTimes;
    this.settings = settings;
    this.clock = clock;
  }

  /**
   * Acts on the copies that two consecutive calls find. That outlasts a stale listing, and lets a
   * running source register the origin first.
   */
  public void recreateBranches(Predicate<String> isOwned) throws IOException {
    Set<ListedCopy> candidates = new HashSet<>();
    Set<ListedCopy> previous = previousCandidates;
    previousCandidates = candidates;
    Map<TenantId, ListedCopy> copies = Maps.uniqueIndex(listPromotedCopies(), ListedCopy::holder);
    List<TenantId> tenants = repository.listTenants();
    List<TenantId> lostHolders =
        TenantLoops.selectTenants(
            copies.keySet(),
            holder ->
                isOwned.test(holder.name())
                    && SelectionSettings.isIncluded(settings.get(), holder.name())
                    && isLost(Objects.requireNonNull(copies.get(holder)), tenants));
    TenantLoops.runEach(
        lostHolders,
        holder -> {
          ListedCopy copy = Objects.requireNonNull(copies.get(holder));
          candidates.add(copy);
          if (previous.contains(copy) && isLost(copy, repository.refreshTenants())) {
            createBranch(copy);
          }
        });
  }

  /** A site without standbys works while its HBase is down. */
  private List<ListedCopy> listPromotedCopies() {
    try {
      return cluster.listPromotedCopies();
    } catch (IOException e) {
      LoggerFactory.getLogger(LostBranches.class)
          .warn("cannot list the promoted namespaces: {}", e.toString());
      return List.of();
    }
  }

  private boolean isLost(ListedCopy copy, List<TenantId> tenants) throws IOException {
    TenantId holder = copy.holder();
    if (copy.frozenBranch() != 0) {
      return isFrozenCopyLost(holder, new TenantId(holder.name(), copy.frozenBranch()), tenants);
    }
    for (TenantId tenant : tenants) {
      if (tenant.name().equals(holder.name())
          && (repository.findControls(tenant).isCapturedAtRemote()
              || isSupersededBy(holder, tenant))) {
        return false;
      }
    }
    if (!tenants.contains(holder)) {
      return !repository.isErased(holder);
    }
    CatalogState origin = repository.open(holder).refresh();
    return origin.standby().phase() == StandbyState.Phase.DROPPED
        && !origin.controls().hasFailedBackSince(copy.writableEpoch())
        && !origin.controls().precedesFailbackWithoutEpoch(appliedTimes.apply(holder.name()));
  }

  /**
   * Whether {@code tenant} is a later id that has received a failback. Only a rollback of the
   * remote HBase then shows a promoted fence of {@code holder}.
   */
  private boolean isSupersededBy(TenantId holder, TenantId tenant) throws IOException {
    return tenant.incarnation() > holder.incarnation()
        && repository.findControls(tenant).divergences().stream()
            .anyMatch(divergence -> divergence.to() != Long.MAX_VALUE);
  }

  /**
   * The applier of a source's id with the copy's name reports a frozen copy until it is dropped.
   */
  private boolean isFrozenCopyLost(TenantId holder, TenantId branch, List<TenantId> tenants)
      throws IOException {
    if (tenants.contains(branch)) {
      return false;
    }
    for (TenantId tenant : tenants) {
      if (tenant.name().equals(holder.name())
          && repository.open(tenant).refresh().standby().phase() != StandbyState.Phase.DROPPED) {
        return false;
      }
    }
    return !repository.isErased(holder) && !repository.isErased(branch);
  }

  /**
   * A writable copy gets a new id, because a returning source may ship its log as the holder. A
   * frozen one keeps its branch's id, by which a source that has finished the failback refuses the
   * fence.
   */
  private void createBranch(ListedCopy copy) throws IOException {
    TenantId holder = copy.holder();
    long now = clock.millis();
    TenantId branch =
        new TenantId(
            holder.name(),
            copy.frozenBranch() != 0
                ? copy.frozenBranch()
                : Math.max(now, holder.incarnation() + 1));
    new Branches(repository).createOriginlessBranch(branch);
    String message =
        "the repository lacks the promotion of %s and that copy's backups; its fulls continue as tenant %s"
            .formatted(holder, branch);
    repository
        .open(branch)
        .recordEvent(Event.of(now, Event.Type.REPOSITORY_LOSS, holder.name(), message));
  }
}
