package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A WAL marker: a compaction dropped a store's tombstones up to {@code maxSequenceId}, except those
 * from {@code retainedSequenceId} or {@code retainedTimestamp} on.
 *
 * @param uncoveredAgeMillis bounds the time since the store's first write above {@code
 *     maxSequenceId}; null if it is not known. Only the WAL stores it.
 */
public record PurgeMarker(
    byte[] family,
    long maxSequenceId,
    long retainedSequenceId,
    long retainedTimestamp,
    @Nullable Long uncoveredAgeMillis) {
  private static final byte[] QUALIFIER = Bytes.toBytes("TALLOW::PURGE");

  /** Returns empty for any other cell of the WAL's marker family. */
  public static Optional<PurgeMarker> tryParse(Cell cell) throws IOException {
    if (!CellUtil.matchingQualifier(cell, QUALIFIER)) {
      return Optional.empty();
    }
    return Optional.of(
        RecordCodec.decode(
            CellUtil.cloneValue(cell),
            input ->
                read(input).withUncoveredAge(input.available() > 0 ? input.readLong() : null)));
  }

  static PurgeMarker read(DataInputStream input) throws IOException {
    return new PurgeMarker(
        RecordCodec.readBytes(input), input.readLong(), input.readLong(), input.readLong(), null);
  }

  PurgeMarker withUncoveredAge(@Nullable Long ageMillis) {
    return new PurgeMarker(family, maxSequenceId, retainedSequenceId, retainedTimestamp, ageMillis);
  }

  void write(DataOutputStream output) throws IOException {
    RecordCodec.writeBytes(output, family);
    output.writeLong(maxSequenceId);
    output.writeLong(retainedSequenceId);
    output.writeLong(retainedTimestamp);
  }

  void appendTo(HRegion region) throws IOException {
    byte[] value =
        RecordCodec.encode(
            output -> {
              write(output);
              if (uncoveredAgeMillis != null) {
                output.writeLong(uncoveredAgeMillis);
              }
            });
    WalMarkers.appendMarker(region, QUALIFIER, value);
  }
}
