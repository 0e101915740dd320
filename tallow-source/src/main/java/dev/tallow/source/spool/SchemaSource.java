package dev.tallow.source.spool;

import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.List;

/** The source cluster's table definitions. Implementations are thread-safe. */
@FunctionalInterface
public interface SchemaSource {
  /** Returns the current schemas of the tenant's tables. Every change that they show is logged. */
  List<TableSchema> listSchemas(String tenant) throws IOException;
}
