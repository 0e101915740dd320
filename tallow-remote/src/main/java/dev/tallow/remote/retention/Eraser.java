package dev.tallow.remote.retention;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.Trash;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryLayout;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Instant;

/**
 * Deletes departed tenants. The tombstone comes first and stays, so every process ignores the
 * tenant id from then on, and whatever a paused process writes later is deleted by the next pass.
 */
public final class Eraser {
  private final Repository repository;
  private final Storage storage;
  private final StandbyEraser standby;
  private final KeyEraser keys;

  /** Drops a tenant's standby. */
  @FunctionalInterface
  public interface StandbyEraser {
    void eraseStandby(TenantId tenant) throws IOException, InterruptedException;
  }

  /** Deletes a tenant's data key. */
  @FunctionalInterface
  public interface KeyEraser {
    /** Returns the result of {@link Trash#delete}. */
    boolean eraseKey(TenantId tenant, Trash trash) throws IOException;
  }

  public Eraser(Repository repository, Storage storage, StandbyEraser standby, KeyEraser keys) {
    this.repository = repository;
    this.storage = storage;
    this.standby = standby;
    this.keys = keys;
  }

  /** Throws {@link RefusedException} unless the tenant has departed and nothing retains it. */
  public static void checkErasable(
      Repository repository, TenantId tenant, CatalogState state, Settings settings, long now)
      throws IOException {
    Controls controls = state.controls();
    controls.requireNoHold(tenant, "erasing it");
    if (needsFailback(repository, state)) {
      throw new RefusedException(
          "tenant %s is promoted; run 'tallow standby failback %1$s' first"
              .formatted(tenant.name()));
    }
    if (controls.failover() == null
        && !state.dropped()
        && !LostTenants.isRemoved(state)
        && !repository.hasSuccessor(tenant)) {
      throw new RefusedException(
          "tenant %s still has its namespace; drop it at the source, wait until 'tallow status %s' reports that, and repeat"
              .formatted(tenant, tenant.name()));
    }
    checkUnretained(repository, tenant, state, state.logEnd(), settings, now);
  }

  /**
   * As {@link #checkErasable}, on the current state, and returns its number of complete backups. A
   * finished branch whose catalog is corrupt has none, and no cut after its divergence.
   */
  public static int checkAndCountBackups(
      Repository repository, TenantId tenant, Settings settings, long now) throws IOException {
    repository.getHoldRecords().loadEntries();
    CatalogState state;
    try {
      repository.restoreRetention(tenant);
      state = repository.open(tenant).refresh();
    } catch (CorruptObjectException e) {
      long endTime = repository.findClosedDivergence(tenant).orElseThrow(() -> e).to();
      repository.getHoldRecords().getControls(tenant).requireNoHold(tenant, "erasing it");
      TenantId current = repository.findTenant(tenant.name()).orElseThrow(() -> e);
      repository.restoreRetention(current);
      CatalogState currentState = repository.open(current).refresh();
      currentState.controls().requireNoHold(tenant, "erasing it");
      checkUnretained(repository, tenant, currentState, endTime, settings, now);
      return 0;
    }
    checkErasable(repository, tenant, state, settings, now);
    return (int) state.countCompleteBackups();
  }

  /** A promoted tenant whose namespace was dropped at both sites has nothing to fail back. */
  private static boolean needsFailback(Repository repository, CatalogState state)
      throws IOException {
    Failover failover = state.controls().failover();
    if (failover != null) {
      return failover.isActive()
          && !(failover.phase() == Failover.Phase.PROMOTED
              && failover.getCopy().missing()
              && (repository.isErased(failover.origin())
                  || repository.open(failover.origin()).refresh().dropped()));
    }
    Controls.Divergence divergence = state.controls().findOpenDivergence().orElse(null);
    if (divergence == null || repository.isErased(divergence.branch())) {
      return false;
    }
    CatalogState branch = repository.open(divergence.branch()).refresh();
    return !branch.controls().isActiveBranch() || needsFailback(repository, branch);
  }

  private static void checkUnretained(
      Repository repository,
      TenantId tenant,
      CatalogState state,
      long endTime,
      Settings settings,
      long now)
      throws IOException {
    long minimumMillis =
        Retention.resolveMinimumMillis(Retention.getMinimumMillis(settings), state);
    long retainedTo = endTime + minimumMillis;
    if (minimumMillis > 0 && now < retainedTo) {
      throw new RefusedException(
          "repository.minimum-retention keeps tenant %s until %s; repeat after that"
              .formatted(tenant, Instant.ofEpochMilli(retainedTo)));
    }
    ReaderPins.requireNoReader(repository.open(tenant), state, now);
  }

  public void eraseTenant(TenantId tenant) throws IOException, InterruptedException {
    standby.eraseStandby(tenant);
    storage.objects().create(RepositoryLayout.getTombstone(tenant), Cell.EMPTY);
    storage.notifications().publish(RepositoryLayout.TENANTS);
    repository.refreshTenants();
    if (!deleteObjects(tenant)) {
      throw new IOException(
          "the repository has changed while tenant %s was erased, and may still have its backups; run 'tallow status %s', and repeat the command if that lists it"
              .formatted(tenant, tenant.name()));
    }
    repository.rewriteFacts();
  }

  /** Finishes interrupted erasures, and deletes what was written after one. */
  public void deleteErasedObjects() throws IOException {
    for (TenantId tenant : repository.listErasedTenants()) {
      if (!storage.objects().list(RepositoryLayout.getTenantDirectory(tenant)).isEmpty()) {
        deleteObjects(tenant);
      }
    }
  }

  /** Returns false if the key or an object may remain. */
  private boolean deleteObjects(TenantId tenant) throws IOException {
    try (Trash trash = Trash.open(storage.objects())) {
      return hasTombstone(tenant)
          && keys.eraseKey(tenant, trash)
          && trash.delete(RepositoryLayout.getTenantDirectory(tenant));
    }
  }

  /** An older copy of the repository, in which the tenant is not erased, lacks the tombstone. */
  private boolean hasTombstone(TenantId tenant) throws IOException {
    try {
      storage.objects().readUpTo(RepositoryLayout.getTombstone(tenant), 0, 0);
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }
}
