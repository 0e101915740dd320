package dev.tallow.remote.retention;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.HoldRecords;
import dev.tallow.remote.catalog.HoldRequest;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;

/** Applies an operator's hold or release to a tenant id. */
public record Holds(Repository repository) {
  /** Throws {@link RefusedException} if the opposite request was committed after this one. */
  public void checkRequest(TenantId tenant, HoldRequest request) {
    if (request.isSupersededBy(readControls(tenant))) {
      throw new RefusedException(describeConflict(tenant));
    }
  }

  /** Returns the current controls, or the recorded hold if the catalog is unreadable. */
  public Controls readControls(TenantId tenant) {
    try {
      return repository.open(tenant).refreshLog().controls();
    } catch (IOException e) {
      return repository.getHoldRecords().getControls(tenant);
    }
  }

  /** A finished branch with a corrupt catalog gets only the record, which outlasts a repair. */
  public void applyRequest(TenantId tenant, HoldRequest request, long now) throws IOException {
    boolean isApplied;
    try {
      isApplied = repository.open(tenant).applyHoldRequest(request);
    } catch (IOException e) {
      if (e instanceof CorruptObjectException
          && repository.findClosedDivergence(tenant).isPresent()) {
        recordRequest(tenant, request, now);
        return;
      }
      // A release that fails must leave the hold, and a hold that fails must still stop expiry.
      if (request.hold() == null
          || request.isSupersededBy(repository.getHoldRecords().getControls(tenant))) {
        throw new IOException(
            "cannot change the hold of tenant %s: %s".formatted(tenant, e.getMessage()), e);
      }
      recordRequest(tenant, request, now);
      throw new IOException(
          "the hold of tenant %s is recorded, and takes effect once its catalog is readable: %s"
              .formatted(tenant, e.getMessage()),
          e);
    }
    if (!isApplied) {
      // Not a refusal: the request may have changed other ids.
      throw new IOException(describeConflict(tenant));
    }
    new Branches(repository).reconcileOrigin(tenant);
  }

  private void recordRequest(TenantId tenant, HoldRequest request, long now) throws IOException {
    HoldRecords records = repository.getHoldRecords();
    long version = Math.max(now, records.getControls(tenant).getLastHoldVersion() + 1);
    records.recordControls(tenant, Controls.NONE.withHold(request.hold()).withHoldVersion(version));
  }

  private static String describeConflict(TenantId tenant) {
    return "the hold of tenant %s changed after this request was issued; run 'tallow status %s', and repeat the command if it is still needed"
        .formatted(tenant, tenant.name());
  }
}
