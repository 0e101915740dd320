package dev.tallow.plugin.source;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.mob.MobConstants;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;

/**
 * Locates a store's file. {@link HFileLink#build} encodes the table's name in a link's name, which
 * admits fewer characters than a table's.
 */
public final class StoreFileLinks {
  private StoreFileLinks() {}

  /** {@code fileName} is the name of an HFile, or of a link to another table's. */
  public static HFileLink createLink(
      Configuration configuration,
      TableName table,
      String encodedRegion,
      String family,
      String fileName)
      throws IOException {
    if (HFileLink.isHFileLink(fileName)) {
      return HFileLink.build(configuration, table, encodedRegion, family, fileName);
    }
    Path root = CommonFSUtils.getRootDir(configuration);
    Path file = new Path(encodedRegion, new Path(family, fileName));
    return new HFileLink(
        resolveFile(root, table, file),
        resolveFile(new Path(root, HConstants.HBASE_TEMP_DIRECTORY), table, file),
        resolveFile(new Path(root, MobConstants.MOB_DIR_NAME), table, file),
        resolveFile(HFileArchiveUtil.getArchivePath(configuration), table, file));
  }

  /** Whether HBase can snapshot or clone {@code table} once it has a file. */
  public static boolean isLinkable(TableName table) {
    return HFileLink.isHFileLink(HFileLink.createHFileLinkName(table, "0", "0"));
  }

  private static Path resolveFile(Path root, TableName table, Path file) {
    return new Path(CommonFSUtils.getTableDir(root, table), file);
  }
}
