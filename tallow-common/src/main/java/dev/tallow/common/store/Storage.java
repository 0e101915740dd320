package dev.tallow.common.store;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.function.Function;

/** One site's durable state, the spool or the repository, with the formats of its objects. */
public record Storage(
    ObjectStore objects,
    CommitLog.Factory logs,
    DocumentFormat documents,
    Function<TenantId, RunFormat> runFormats) {

  public RunFormat getRunFormat(TenantId tenant) {
    return runFormats.apply(tenant);
  }

  public <T> T readDocument(String name, Class<T> type) throws IOException {
    return documents.decode(name, objects.read(name), type);
  }
}
