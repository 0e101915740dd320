package dev.tallow.rpc.api;

import dev.tallow.common.model.TenantId;
import dev.tallow.operations.access.AuditLog;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** An audit entry as the API and the CLI show it. A null status means an unknown outcome. */
public record AuditView(
    Instant time,
    String site,
    String actor,
    @Nullable TenantId tenant,
    String address,
    String request,
    String body,
    @Nullable Integer statusCode) {
  public static final int DEFAULT_LIMIT = 100;

  static AuditView of(String site, AuditLog.Entry entry) {
    return new AuditView(
        Instant.ofEpochMilli(entry.time()),
        site,
        entry.actor().name(),
        entry.actor().tenant(),
        entry.address(),
        entry.request(),
        entry.body(),
        entry.statusCode());
  }
}
