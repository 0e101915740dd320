package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * One operation in the master's journal.
 *
 * @param tenant empty in a {@link Kind#LOSS} of every tenant
 * @param table empty in an operation on the namespace, and in a {@link Kind#LOSS} of every table
 * @param generation positive if the operation follows the table's regions with smaller region ids
 *     and precedes the others; otherwise zero
 * @param arguments as {@link Kind} describes
 */
public record JournalRecord(
    Kind kind, String tenant, String table, long generation, long time, List<byte[]> arguments) {

  /** The operations. They are stored by name. */
  public enum Kind {
    /** Arguments: each property's key and value. */
    DEFINE_NAMESPACE,
    DROP_NAMESPACE,
    /** Arguments: the time of the start. The record's own time is zero. */
    START_MASTER,
    /** Arguments: the table descriptor, then the split keys. */
    CREATE_TABLE,
    /**
     * Arguments: the table descriptor; if it adds a family, optionally the generation of the
     * table's last drop of a family. The regions below that generation have closed.
     */
    ALTER_TABLE,
    /** As {@link #ALTER_TABLE}, and each region logs a {@link StoreMarker}. */
    RAISE_LIMITS,
    ENABLE_TABLE,
    DISABLE_TABLE,
    /** Arguments: as for {@link #CREATE_TABLE}. */
    TRUNCATE_TABLE,
    DROP_TABLE,
    /** Arguments: the start and end key of a merged region, or of a split's second daughter. */
    DEFINE_REGION,
    /**
     * Arguments: the cause; optionally a generation below which a range's regions have closed, and
     * the range.
     */
    INVALIDATE_TABLE,
    /**
     * Arguments: the cause; optionally the generations that rolled back, which are then no loss.
     */
    LOSS
  }

  /**
   * Returns a master's first record for {@code tenant}. Capture raises its time to just after the
   * predecessor's last sample, where a log from before a rollback of HDFS lacks it.
   */
  static JournalRecord createMasterStart(String tenant) {
    byte[] startTime = Bytes.toBytes(System.currentTimeMillis());
    return new JournalRecord(Kind.START_MASTER, tenant, "", 0, 0, List.of(startTime));
  }

  static JournalRecord createNamespaceDefinition(NamespaceDescriptor namespace) {
    List<byte[]> properties = new ArrayList<>();
    namespace
        .getConfiguration()
        .forEach(
            (key, value) -> properties.addAll(List.of(Bytes.toBytes(key), Bytes.toBytes(value))));
    return createTenantRecord(Kind.DEFINE_NAMESPACE, namespace.getName(), properties);
  }

  /** Whether the journal had no space for this definition. Its first argument is then empty. */
  public boolean isOmitted() {
    return kind == Kind.DEFINE_NAMESPACE
        ? arguments.size() == 1
        : isDefinition() && !arguments.isEmpty() && arguments.get(0).length == 0;
  }

  /** Returns the size of the descriptor and split keys, or of the properties; otherwise zero. */
  long sumDefinitionBytes() {
    return isDefinition() && !isOmitted()
        ? arguments.stream().mapToLong(argument -> argument.length).sum()
        : 0;
  }

  /** Keeps the generations, which order the operation among the table's regions. */
  JournalRecord omitDefinition() {
    List<byte[]> retained = new ArrayList<>();
    retained.add(new byte[0]);
    if (kind == Kind.ALTER_TABLE || kind == Kind.RAISE_LIMITS) {
      retained.addAll(arguments.subList(1, arguments.size()));
    }
    return new JournalRecord(kind, tenant, table, generation, time, retained);
  }

  private boolean isDefinition() {
    return switch (kind) {
      case DEFINE_NAMESPACE, CREATE_TABLE, ALTER_TABLE, RAISE_LIMITS, TRUNCATE_TABLE -> true;
      default -> false;
    };
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(kind.name());
    output.writeUTF(tenant);
    output.writeUTF(table);
    output.writeLong(generation);
    output.writeLong(time);
    output.writeInt(arguments.size());
    for (byte[] argument : arguments) {
      RecordCodec.writeBytes(output, argument);
    }
  }

  static JournalRecord read(DataInputStream input) throws IOException {
    return new JournalRecord(
        Kind.valueOf(input.readUTF()),
        input.readUTF(),
        input.readUTF(),
        input.readLong(),
        input.readLong(),
        RecordCodec.readList(input, RecordCodec::readBytes));
  }

  static JournalRecord createTenantRecord(Kind kind, String tenant, List<byte[]> arguments) {
    return new JournalRecord(kind, tenant, "", 0, System.currentTimeMillis(), arguments);
  }

  static JournalRecord createRecord(
      Kind kind, TableName table, long generation, List<byte[]> arguments) {
    return new JournalRecord(
        kind,
        table.getNamespaceAsString(),
        table.getQualifierAsString(),
        generation,
        System.currentTimeMillis(),
        arguments);
  }
}
