package dev.tallow.plugin.standby;

import static org.apache.hadoop.hbase.client.TableDescriptorBuilder.NAMESPACE_COL_DESC_BYTES;
import static org.apache.hadoop.hbase.client.TableDescriptorBuilder.NAMESPACE_FAMILY_INFO_BYTES;

import java.io.IOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.shaded.protobuf.generated.HBaseProtos;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Reads and writes the descriptors in table hbase:namespace. */
public final class NamespaceRows {
  private NamespaceRows() {}

  /** Returns null if the namespace is missing or has no fence. */
  public static @Nullable Fence readFence(Table table, String namespace) throws IOException {
    byte[] descriptor = readDescriptor(table, namespace);
    return descriptor == null ? null : Fence.find(decodeDescriptor(descriptor));
  }

  public static byte @Nullable [] readDescriptor(Table table, String namespace) throws IOException {
    return table
        .get(new Get(Bytes.toBytes(namespace)))
        .getValue(NAMESPACE_FAMILY_INFO_BYTES, NAMESPACE_COL_DESC_BYTES);
  }

  /** The condition keeps a timed-out write or a former master from restoring an older fence. */
  static boolean compareAndSet(Table table, byte[] expected, NamespaceDescriptor modified)
      throws IOException {
    Put put =
        new Put(Bytes.toBytes(modified.getName()))
            .addColumn(
                NAMESPACE_FAMILY_INFO_BYTES, NAMESPACE_COL_DESC_BYTES, encodeDescriptor(modified))
            .setDurability(Durability.FSYNC_WAL);
    return table
        .checkAndMutate(
            CheckAndMutate.newBuilder(put.getRow())
                .ifEquals(NAMESPACE_FAMILY_INFO_BYTES, NAMESPACE_COL_DESC_BYTES, expected)
                .build(put))
        .isSuccess();
  }

  static byte[] encodeDescriptor(NamespaceDescriptor descriptor) {
    return ProtobufUtil.toProtoNamespaceDescriptor(descriptor).toByteArray();
  }

  public static NamespaceDescriptor decodeDescriptor(byte[] descriptor) throws IOException {
    return ProtobufUtil.toNamespaceDescriptor(
        HBaseProtos.NamespaceDescriptor.parseFrom(descriptor));
  }
}
