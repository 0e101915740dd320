package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.TableName;

/**
 * A DDL procedure that is in the journal and has not finished. It holds its tenant's resolved time,
 * so that no cut is taken while the outcome is unknown and no full starts in the middle.
 *
 * @param procedureId {@link #SNAPSHOT_RESTORE} if the procedure was not yet submitted
 * @param lossUnlessCompleted whether the journal is wrong if the procedure rolls back
 */
record DdlIntent(TableName table, long procedureId, boolean lossUnlessCompleted) {
  static final long SNAPSHOT_RESTORE = -1;

  static DdlIntent parse(String name) {
    String[] fields = name.split(",", -1);
    return new DdlIntent(
        TableName.valueOf(fields[1], fields[2]),
        Long.parseLong(fields[3]),
        Boolean.parseBoolean(fields[4]));
  }

  /** Returns the marker's name, whose first field is the format version. */
  String formatName() {
    return "1,%s,%s,%d,%b"
        .formatted(
            table.getNamespaceAsString(),
            table.getQualifierAsString(),
            procedureId,
            lossUnlessCompleted);
  }
}
