package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CommitLog;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * {@link CatalogMachine}, with what a commit log needs to recover one tenant's stored catalog.
 *
 * @param isCheckpointRequired while set, each commit writes a checkpoint
 */
record StoredCatalogMachine(
    TenantId tenant,
    ReferenceChecker references,
    InstantSource clock,
    AtomicBoolean isCheckpointRequired)
    implements CommitLog.StateMachine<CatalogState, CatalogChange> {
  @Override
  public Class<CatalogState> getStateType() {
    return CatalogMachine.INSTANCE.getStateType();
  }

  @Override
  public Class<CatalogChange> getChangeType() {
    return CatalogMachine.INSTANCE.getChangeType();
  }

  @Override
  public CatalogState getInitialState() {
    return CatalogMachine.INSTANCE.getInitialState();
  }

  @Override
  public CatalogState apply(CatalogState state, CatalogChange change) {
    return CatalogMachine.INSTANCE.apply(state, change);
  }

  /** A superseded commit was acknowledged if a lost object, not a rollback, separated it. */
  @Override
  public CatalogState markRollback(CatalogState state) {
    Event event =
        Event.of(
            clock.millis(),
            Event.Type.REPOSITORY_LOSS,
            tenant.name(),
            "the catalog continues from an earlier state, because a commit is missing or an older copy replaced the repository; repeat this tenant's most recent commands");
    return apply(CatalogMachine.INSTANCE.markRollback(state), new CatalogChange.AddEvent(event));
  }

  @Override
  public long computeMaxLogBytes(CatalogState state) {
    return isCheckpointRequired.get() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public boolean isEveryObjectCopied(CatalogState state) {
    return true;
  }

  @Override
  public boolean hasObjectsOfLastChange(CatalogState state) throws IOException {
    return !(state.unverified() instanceof UnverifiedObjects.Added added)
        || references.selectMissing(added.names()).isEmpty();
  }

  @Override
  public boolean hasStoredObject(CatalogState state) throws IOException {
    List<String> manifests =
        state.backups().stream()
            .map(RepositoryLayout::findManifestName)
            .flatMap(Optional::stream)
            .toList();
    return references.selectMissing(manifests).size() < manifests.size();
  }
}
