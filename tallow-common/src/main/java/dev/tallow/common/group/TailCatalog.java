package dev.tallow.common.group;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;

/** The tenants' own commit logs, into which tails are folded. Implementations are thread-safe. */
public interface TailCatalog {
  /** Returns a state with every commit completed before this call. An erased tenant has no tail. */
  Attachments refreshAttachments(TenantId tenant) throws IOException;

  /** Returns the newest state that this process has seen; reads storage only on first use. */
  Attachments getCachedAttachments(TenantId tenant) throws IOException;

  /**
   * Commits {@code change} if {@link Attachments#tryApply} accepts it on the stored state. As for
   * any new segment, the catalog checks that a fold's parts exist, also after a rollback of the
   * store.
   *
   * @return whether it was committed
   * @throws IOException if the outcome is unknown
   */
  boolean commitChange(TenantId tenant, AttachmentChange change) throws IOException;

  /**
   * Clears {@link Attachments#extensible} until the commit that needs a detached tenant, or a
   * timeout, and returns the new state. A catalog whose only attacher is the detaching process
   * needs no such commit.
   */
  default Attachments blockAttachments(TenantId tenant) throws IOException {
    return refreshAttachments(tenant);
  }

  /**
   * Returns the time up to which the tenant's standby follows the log, or {@link Long#MAX_VALUE}.
   */
  default long findStandbyWatermark(TenantId tenant) throws IOException {
    return Long.MAX_VALUE;
  }

  /** Stores a part under a new name. The catalog collects it if no fold comes to refer to it. */
  ObjectRef storePart(TenantId tenant, RunFormat.Encoded part) throws IOException;
}
