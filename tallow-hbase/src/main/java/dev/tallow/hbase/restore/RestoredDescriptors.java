package dev.tallow.hbase.restore;

import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.adapt.MobFamilies;
import dev.tallow.hbase.adapt.ReplicationScopes;
import dev.tallow.hbase.adapt.TableAdapter;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.RestoredTtls;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** Derives the descriptors of one table of a restore from the {@code definition} in its backup. */
record RestoredDescriptors(
    Connection connection,
    RestoreSpec spec,
    int tableIndex,
    TenantImage.TableDefinition definition) {

  TableDescriptor createStagingDescriptor(TableName staging) throws IOException {
    return TableDescriptorBuilder.newBuilder(
            new TableAdapter(connection)
                .adaptNewTable(toDescriptor(staging), TableAdapter.Purpose.LOADING))
        .setSplitEnabled(false)
        .setMergeEnabled(false)
        .setCompactionEnabled(false)
        .setReadOnly(false)
        .build();
  }

  /** Returns the descriptor that table {@code staging} must have when it is cloned. */
  TableDescriptor createServingDescriptor(TableDescriptor staging) throws IOException {
    TableDescriptor serving =
        new TableAdapter(connection)
            .adaptExistingTable(
                staging,
                toDescriptor(staging.getTableName()),
                isAtSource()
                    ? TableAdapter.Purpose.SOURCE_SERVING
                    : TableAdapter.Purpose.REMOTE_SERVING);
    return replacesOriginal()
        ? serving
        : ReplicationScopes.clearScopes(MobFamilies.suspendMobFiles(serving));
  }

  List<String> listReplicationWarnings() throws IOException {
    return ReplicationScopes.listWarnings(
        toDescriptor(getOriginalName()),
        replacesOriginal()
            ? "its peers get the later writes, but not the restored rows"
            : "the restored table has 0, because a peer would stall on it or overwrite the original");
  }

  private boolean isAtSource() {
    return spec.request().site() == RestoreRequest.Site.SOURCE;
  }

  private boolean replacesOriginal() {
    return isAtSource()
        && getOriginalName()
            .equals(
                TableName.valueOf(
                    spec.request().toNamespace(), spec.tables().get(tableIndex).target()));
  }

  private TableName getOriginalName() {
    return TableName.valueOf(spec.tenant().name(), definition.getSchema().name());
  }

  private TableDescriptor toDescriptor(TableName name) throws IOException {
    TableDescriptor source = SchemaConverter.toHBase(definition.getSchema(), name);
    TableDescriptorBuilder builder = TableDescriptorBuilder.newBuilder(source);
    for (ColumnFamilyDescriptor family : source.getColumnFamilies()) {
      int ttlSeconds = RestoredTtls.of(spec).convertFamilyTtl(family.getTimeToLive());
      if (ttlSeconds != family.getTimeToLive()) {
        builder.modifyColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(family).setTimeToLive(ttlSeconds).build());
      }
    }
    return builder.build();
  }
}
