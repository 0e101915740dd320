package dev.tallow.hbase.standby;

import dev.tallow.common.model.Operation;
import dev.tallow.common.resolve.Purge;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.standby.AppliedPurge;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.hbase.TableName;

/** The {@link AppliedPurge}s of one standby namespace. */
record PurgeRecords(HBaseSite site, String namespace) {
  private static final Operation.RetainedTombstones NONE_RETAINED =
      new Operation.RetainedTombstones(Long.MAX_VALUE, Long.MAX_VALUE);

  /** {@code purges} are in commit order. */
  void addPurges(String table, List<Purge> purges) throws IOException {
    AppliedPurge.advanceAll(
        site.getConnection(),
        qualify(table),
        purges.stream().map(PurgeRecords::convertPurge).toList());
  }

  void copyPurges(String fromTable, String toTable) throws IOException {
    AppliedPurge.writeAll(
        site.getConnection(),
        qualify(toTable),
        AppliedPurge.readAll(site.getConnection(), qualify(fromTable)));
  }

  long readMaxSequenceId() throws IOException {
    return AppliedPurge.readMaxSequenceId(site.getConnection(), namespace);
  }

  void deletePurges(String table) throws IOException {
    AppliedPurge.deleteAll(site.getConnection(), qualify(table));
  }

  void deleteAllPurges() throws IOException {
    AppliedPurge.deleteAll(site.getConnection(), namespace);
  }

  private TableName qualify(String table) {
    return TableName.valueOf(namespace, table);
  }

  private static AppliedPurge convertPurge(Purge purge) {
    Operation.PurgeTombstones operation = purge.operation();
    Operation.RetainedTombstones retained =
        Objects.requireNonNullElse(operation.retained(), NONE_RETAINED);
    return new AppliedPurge(
        operation.family(),
        operation.range().start(),
        operation.range().end(),
        purge.commitTime(),
        operation.maxSequenceId(),
        retained.minSequenceId(),
        retained.minTimestamp());
  }
}
