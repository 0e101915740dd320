package dev.tallow.plugin.standby;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hbase.thirdparty.com.google.common.io.ByteArrayDataOutput;
import org.apache.hbase.thirdparty.com.google.common.io.ByteStreams;

/**
 * The sequence ids that prove that a region's recovery has every acknowledged edit: for each
 * family, that of its last edit in each WAL file. A split reads a file from its start, so it has
 * read the earlier edits too. One id for the region would miss the loss of any file but the last.
 * Not thread-safe.
 */
final class RequiredEdits {
  /** The inner key is a file's number, or the negated id of an edit whose file is unknown. */
  private final Map<byte[], Map<Long, Long>> idsByFamily = new TreeMap<>(Bytes.BYTES_COMPARATOR);

  void addEdit(byte[] family, OptionalLong fileNumber, long sequenceId) {
    idsByFamily
        .computeIfAbsent(family, key -> new HashMap<>())
        .merge(fileNumber.orElse(-sequenceId), sequenceId, Math::max);
  }

  /**
   * Removes the edits up to the sequence id that {@code flushedIds} returns for their family, and
   * returns whether there were any.
   */
  boolean removeFlushedEdits(ToLongFunction<byte[]> flushedIds) {
    boolean isChanged = false;
    for (Map.Entry<byte[], Map<Long, Long>> family : idsByFamily.entrySet()) {
      long flushedId = flushedIds.applyAsLong(family.getKey());
      isChanged |= family.getValue().values().removeIf(id -> id <= flushedId);
    }
    idsByFamily.values().removeIf(Map::isEmpty);
    return isChanged;
  }

  /** Removes an edit of a record that {@link #parseRecord} has returned. */
  void removeRecoveredEdit(byte[] family, long sequenceId) {
    idsByFamily.computeIfPresent(
        family,
        (key, ids) -> {
          ids.remove(-sequenceId);
          return ids.isEmpty() ? null : ids;
        });
  }

  /** Describes one of the edits, if any is left. */
  Optional<String> describeEdit() {
    return idsByFamily.entrySet().stream()
        .findFirst()
        .map(
            family ->
                "edit %d of family %s"
                    .formatted(
                        family.getValue().values().iterator().next(),
                        Bytes.toStringBinary(family.getKey())));
  }

  byte[] formatRecord() throws IOException {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    for (Map.Entry<byte[], Map<Long, Long>> family : idsByFamily.entrySet()) {
      Bytes.writeByteArray(output, family.getKey());
      WritableUtils.writeVInt(output, family.getValue().size());
      for (long id : family.getValue().values()) {
        WritableUtils.writeVLong(output, id);
      }
    }
    return output.toByteArray();
  }

  static RequiredEdits parseRecord(byte[] record) throws IOException {
    RequiredEdits edits = new RequiredEdits();
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(record));
    while (input.available() > 0) {
      byte[] family = Bytes.readByteArray(input);
      for (int count = WritableUtils.readVInt(input); count > 0; count--) {
        edits.addEdit(family, OptionalLong.empty(), WritableUtils.readVLong(input));
      }
    }
    return edits;
  }
}
