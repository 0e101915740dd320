package dev.tallow.plugin.source;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Every kind of HBase snapshot that Tallow takes. The plugin recognizes one only by this list. */
enum SnapshotKind {
  /** Of a full, a seed or a drill. */
  BACKUP("tallow-[a-z]+-[0-9a-f]{16}"),
  /** Of a standby table, for restores by cloning. */
  STANDBY("tallow_recent_[0-9a-f-]{36}_.+"),
  /** Of the staging table that replaces a standby table. */
  REPLACEMENT("tallow_standby_[0-9a-f-]{36}_.+"),
  /** Of the staging table of a restore. */
  RESTORE("tallow_restore_r[0-9a-f]+_\\d+"),
  /** Of a fenced site's table, before a rejoin replaces it. */
  REJOIN("before_rejoin_\\d+_\\d+_\\d+_.+");

  private final Pattern namePattern;

  SnapshotKind(String namePattern) {
    this.namePattern = Pattern.compile(namePattern);
  }

  /** Returns empty for a snapshot that is not Tallow's. */
  static Optional<SnapshotKind> findKind(String snapshotName) {
    return Stream.of(values()).filter(kind -> kind.matchesName(snapshotName)).findAny();
  }

  boolean matchesName(String snapshotName) {
    return namePattern.matcher(snapshotName).matches();
  }

  /**
   * Whether its reader detects a missing file, and then uses another snapshot or the repository.
   */
  boolean toleratesMissingFiles() {
    return this == BACKUP || this == STANDBY;
  }
}
