package dev.tallow.remote.failover;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Fencing;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantLoops;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The site that a promotion has to fence and drain, for a tenant with or without a record. */
public record RequiredFence(Site site, Drain drain) {
  /** Returns the fence of a running promotion, or of an ended one that has no other protection. */
  public static Optional<RequiredFence> find(CatalogState state) {
    StandbyState standby = state.standby();
    Drain drain = standby.drain();
    if (drain != null && drain.hasStarted() && !isCancelled(standby)) {
      return Optional.of(new RequiredFence(state.controls().getStandbySite().getOther(), drain));
    }
    return Optional.ofNullable(state.controls().getFencing().deposed())
        .filter(deposed -> deposed.stage() == Fencing.Stage.AWAITS_ROLE)
        .filter(deposed -> !state.dropped() || deposed.site() == Site.SOURCE)
        .map(deposed -> new RequiredFence(deposed.site(), deposed.drain()));
  }

  static boolean isCancelled(StandbyState standby) {
    return standby.phase() == StandbyState.Phase.DROPPED
        || (!standby.promotionRequested() && standby.phase() != StandbyState.Phase.PROMOTED);
  }

  /**
   * Returns the steps that remove those of the {@code fences} at {@code site} that one of {@code
   * tenants} has had and no longer requires. A fence from a history that the repository has lost
   * has a number above {@link Fencing#lastFence}, and stays.
   */
  static Map<TenantId, Failover> listRemovals(
      IoFutures.Mapper<TenantId, TenantCatalog> catalogs,
      List<TenantId> tenants,
      Site site,
      Set<TenantId> fences)
      throws IOException {
    Map<TenantId, Failover> steps = new TreeMap<>();
    Multimap<String, TenantId> fencesByName = Multimaps.index(fences, TenantId::name);
    TenantLoops.runEach(
        tenants.stream().filter(tenant -> fencesByName.containsKey(tenant.name())).toList(),
        tenant -> {
          for (TenantId fence : fencesByName.get(tenant.name())) {
            // A branch ends its own fence. The cached state may precede the fence's request.
            if (!tenants.contains(fence)
                && isObsolete(catalogs.apply(tenant).getCommittedState(), site, fence)
                && isObsolete(catalogs.apply(tenant).refreshLog(), site, fence)) {
              steps.put(fence, createRemoval(fence));
            }
          }
        });
    return steps;
  }

  /** Returns the step that permanently removes {@code fence}, and the lower ones of its name. */
  public static Failover createRemoval(TenantId fence) {
    return new Failover(fence, 0, Failover.Phase.COMPLETE, 0, null, 0, null, null);
  }

  private static boolean isObsolete(CatalogState state, Site site, TenantId fence) {
    return fence.incarnation() <= state.controls().getFencing().lastFence()
        && find(state).filter(required -> required.site == site).isEmpty();
  }
}
