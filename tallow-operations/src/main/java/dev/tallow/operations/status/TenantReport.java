package dev.tallow.operations.status;

/** What one site knows about one tenant, without the tenant's commit log. */
public interface TenantReport {
  /** Identifies the tenant at its site. */
  String key();

  long reportedAt();

  /** Zero if the tenant has no event. */
  long newestEventTime();
}
