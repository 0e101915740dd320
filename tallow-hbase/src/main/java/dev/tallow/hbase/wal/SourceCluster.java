package dev.tallow.hbase.wal;

import dev.tallow.common.model.Gap;
import dev.tallow.plugin.source.ClusterFlags;
import dev.tallow.plugin.source.ControlDirectory;
import dev.tallow.plugin.source.ServerRecords;
import dev.tallow.plugin.source.StoreMarker;
import dev.tallow.source.capture.WalSource.Loss;
import java.io.IOException;
import java.net.URI;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** The source cluster's files that capture reads. */
record SourceCluster(
    Configuration configuration,
    ControlDirectory control,
    ClusterFlags flags,
    WalDirectories wals,
    BulkLoadFiles loads) {

  static SourceCluster open(Configuration configuration, URI spool) throws IOException {
    return new SourceCluster(
        configuration,
        new ControlDirectory(spool, configuration),
        new ClusterFlags(configuration),
        new WalDirectories(configuration),
        new BulkLoadFiles(configuration));
  }

  static Loss createLoss(String id, Set<String> tenants, String message) {
    return new Loss(id, tenants, new Gap(Gap.Cause.CAPTURE_LOSS, message));
  }

  static Loss createTableLoss(String id, TableName table, String message) {
    return new Loss(
        id,
        Set.of(table.getNamespaceAsString()),
        new Gap(Gap.Cause.CAPTURE_LOSS, message),
        table.getQualifierAsString());
  }

  /** Lists directories, which unlike table hbase:namespace need no RegionServer. */
  Set<String> listTenants() throws IOException {
    Path data = getDataDirectory();
    return Stream.of(data.getFileSystem(configuration).listStatus(data))
        .map(status -> status.getPath().getName())
        .filter(SourceCluster::isTenantName)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  boolean hasTenant(String name) throws IOException {
    Path data = getDataDirectory();
    return isTenantName(name) && data.getFileSystem(configuration).exists(new Path(data, name));
  }

  private Path getDataDirectory() throws IOException {
    return new Path(CommonFSUtils.getRootDir(configuration), HConstants.BASE_NAMESPACE_DIR);
  }

  private static boolean isTenantName(String name) {
    return !name.isEmpty()
        && !name.startsWith(".")
        && !name.equals(NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR);
  }

  /** Without complete presence records, the answer is every tenant. */
  Set<String> listTenantsOn(String server) throws IOException {
    ServerRecords records = control.getServer(server);
    return records.isCovered() && !flags.listBacklogged().contains(server)
        ? records.listTenants()
        : listTenants();
  }

  Loss describeMissingFile(String fileName, Set<String> tenants) throws IOException {
    return control
        .findLoss(fileName)
        .map(loss -> new Loss(fileName, tenants, new Gap(Gap.Cause.CAP_BREACH, loss.message())))
        .orElse(
            createLoss(
                fileName, tenants, fileName + " was deleted before capture; run tallow check"));
  }

  /**
   * A cap breach is the tenant's, as in the cleaner's loss record; any other loss is the table's.
   */
  Loss describeMissingFile(String fileName, TableName table) throws IOException {
    Loss loss = describeMissingFile(fileName, Set.of(table.getNamespaceAsString()));
    return loss.gap().cause() == Gap.Cause.CAP_BREACH
        ? loss
        : createTableLoss(fileName, table, loss.gap().message());
  }

  void releaseBulkLoad(BulkLoadReference load) throws IOException {
    for (String name : load.listFileNames()) {
      control.releaseLoadedFile(StoreMarker.resolveFileName(name));
    }
  }
}
