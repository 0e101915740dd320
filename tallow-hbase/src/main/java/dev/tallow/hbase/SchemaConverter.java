package dev.tallow.hbase;

import dev.tallow.common.model.TableSchema;
import dev.tallow.plugin.standby.ClonedTable;
import java.io.IOException;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.DeserializationException;

/** Converts between HBase's table descriptors and Tallow's schemas. */
public final class SchemaConverter {
  private SchemaConverter() {}

  public static TableSchema fromHBase(TableDescriptor descriptor) {
    return new TableSchema(
        descriptor.getTableName().getQualifierAsString(),
        TableDescriptorBuilder.toByteArray(descriptor),
        Stream.of(descriptor.getColumnFamilies()).map(SchemaConverter::fromHBase).toList());
  }

  /** Returns the schema's descriptor for a table named {@code name}. */
  public static TableDescriptor toHBase(TableSchema schema, TableName name) throws IOException {
    try {
      return ClonedTable.removeAttributes(
          TableDescriptorBuilder.copy(name, TableDescriptorBuilder.parseFrom(schema.descriptor())));
    } catch (DeserializationException e) {
      throw new IOException("the descriptor of table " + schema.name() + " is malformed", e);
    }
  }

  public static TableSchema.Family fromHBase(ColumnFamilyDescriptor family) {
    return new TableSchema.Family(
        family.getName(),
        family.getMaxVersions(),
        family.getMinVersions(),
        family.getTimeToLive() <= 0 ? HConstants.FOREVER : family.getTimeToLive(),
        parseKeepDeleted(family),
        family.isNewVersionBehavior());
  }

  /**
   * The master parses the other limits before it accepts them. With an invalid value of this one,
   * no region opens, and a copy of the table has the default.
   */
  private static TableSchema.KeepDeleted parseKeepDeleted(ColumnFamilyDescriptor family) {
    try {
      return TableSchema.KeepDeleted.valueOf(family.getKeepDeletedCells().name());
    } catch (IllegalArgumentException e) {
      return TableSchema.KeepDeleted.FALSE;
    }
  }
}
