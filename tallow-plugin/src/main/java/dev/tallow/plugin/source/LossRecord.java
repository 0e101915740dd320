package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hbase.TableName;

/**
 * Changes that the plugin could not keep for capture.
 *
 * @param id the released file's name for a cap breach; otherwise it starts with the server's name,
 *     and ends with {@code @TABLE} if only that table of the one tenant is affected
 * @param tenants empty if every tenant that had a region on {@code server} is affected
 * @param fromTime a time at or before the first lost change
 * @param time when the loss was recorded
 */
public record LossRecord(
    String id,
    String server,
    Set<String> tenants,
    boolean capBreach,
    long fromTime,
    long time,
    String message) {

  /** Ends the id of a loss that only covers the time in which its tenant was excluded. */
  static final String INCLUSION_SUFFIX = ",included";

  /** File names have at most 255 bytes. */
  private static final int MAX_TABLE_NAME_BYTES = 128;

  /** Whether a record's file name has room for the table. Otherwise it names only the tenant. */
  static boolean fitsInName(TableName table) {
    return table.getName().length <= MAX_TABLE_NAME_BYTES;
  }

  /** Whether the loss is intended: the configuration excluded its tenant until now. */
  public boolean isInclusion() {
    return id.endsWith(INCLUSION_SUFFIX);
  }

  /** Returns the only table that is affected. */
  public Optional<String> findTable() {
    int separator = id.indexOf('@');
    return separator < 0 || tenants.size() != 1
        ? Optional.empty()
        : Optional.of(id.substring(separator + 1));
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(id);
    output.writeUTF(server);
    RecordCodec.writeStrings(output, tenants);
    output.writeBoolean(capBreach);
    output.writeLong(fromTime);
    output.writeLong(time);
    output.writeUTF(message);
  }

  static LossRecord read(DataInputStream input) throws IOException {
    return new LossRecord(
        input.readUTF(),
        input.readUTF(),
        RecordCodec.readStrings(input),
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        input.readUTF());
  }
}
