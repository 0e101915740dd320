package dev.tallow.remote.catalog;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The log that a deposed primary had not sent before its forced term. It continues the tenant's log
 * at {@code from}, and is no part of the tenant's history.
 *
 * @param termNumber that of the forced term
 * @param segments contiguous; only the last can be a gap
 */
public record UnsentLog(long termNumber, long from, List<Segment> segments) {
  /** No namespace has a hyphen, and no other backup id has two. */
  private static final String ID_INFIX = "-unsent-";

  public static boolean isBackupId(String backupId) {
    return backupId.contains(ID_INFIX);
  }

  /** Returns the id under which a restore names this log's end. */
  public String formatBackupId(TenantId tenant) {
    return tenant.name() + ID_INFIX + Long.toString(from, Character.MAX_RADIX);
  }

  public long computeEnd() {
    return segments.isEmpty() ? from : segments.get(segments.size() - 1).to();
  }

  public boolean hasGap() {
    return !segments.isEmpty() && segments.get(segments.size() - 1).gap() != null;
  }

  public boolean hasChanges() {
    return segments.stream().anyMatch(UnsentLog::isChange);
  }

  /** Each opening of a region and each start of a master is logged, and changes no table. */
  static boolean isChange(Segment segment) {
    return !segment.parts().isEmpty()
        || segment.listStandbyOperations().size() > segment.listMasterStarts().size();
  }

  UnsentLog withSegment(Segment segment) {
    return new UnsentLog(
        termNumber, from, Stream.concat(segments.stream(), Stream.of(segment)).toList());
  }
}
