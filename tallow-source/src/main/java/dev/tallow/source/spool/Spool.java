package dev.tallow.source.spool;

import java.io.IOException;
import java.util.List;

/** The source's queues of all tenants, under one cap. Implementations are thread-safe. */
public interface Spool {
  /** Lists the namespaces that have a queue, dropped ones included. Up to a second old. */
  List<String> listTenants() throws IOException;

  TenantSpool open(String tenant);

  /**
   * Whether this site is known to be the standby of {@code tenant}. A loss of its capture is then
   * no loss of the tenant, and the remote site reports any that becomes a gap.
   */
  default boolean isStandby(String tenant) {
    return false;
  }
}
