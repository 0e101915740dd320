package dev.tallow.hbase.restore;

import com.google.common.collect.Comparators;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.resolve.LayeredHistory;
import dev.tallow.hbase.CodecOptions;
import dev.tallow.hbase.SchemaConverter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSUtils;

/**
 * Proves that a table's {@link LayeredHistory layers} were last loaded in ascending order. Two
 * servers may load the same key range. If the table is sealed between two layers of the slower one,
 * its earlier layer's tombstones mask visible puts.
 */
final class LayerOrder {
  /** The file info that {@link #encodeLabel} returns. */
  static final byte[] LABEL_KEY = Bytes.toBytes("TALLOW_LAYER");

  private static final Pattern SEQUENCE_ID = Pattern.compile("_SeqId_(\\d+)_");

  private LayerOrder() {}

  /** {@code firstRow} identifies the key range. */
  static byte[] encodeLabel(long layer, byte[] firstRow) {
    return Bytes.add(Bytes.toBytes(layer), firstRow);
  }

  /** Reads the files of {@code table}, which must be disabled and never compacted. */
  static void requireAscendingLoads(Configuration configuration, TableDescriptor table)
      throws IOException {
    Path directory =
        CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(configuration), table.getTableName());
    FileSystem fileSystem = directory.getFileSystem(configuration);
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      if (LayeredHistory.hasLayers(SchemaConverter.fromHBase(family))) {
        for (Path region : FSUtils.getRegionDirs(fileSystem, directory)) {
          checkStore(
              CodecOptions.applyOptions(configuration, table, family),
              fileSystem,
              new Path(region, family.getNameAsString()));
        }
      }
    }
  }

  private static void checkStore(Configuration configuration, FileSystem fileSystem, Path store)
      throws IOException {
    Map<ByteBuffer, TreeMap<Long, Long>> lastLoadsByRange = new HashMap<>();
    for (FileStatus file : fileSystem.listStatus(store)) {
      Matcher sequenceId = SEQUENCE_ID.matcher(file.getPath().getName());
      if (sequenceId.find()) {
        try (HFile.Reader reader = HFile.createReader(fileSystem, file.getPath(), configuration)) {
          byte[] label = reader.getHFileInfo().get(LABEL_KEY);
          if (label != null) {
            lastLoadsByRange
                .computeIfAbsent(
                    ByteBuffer.wrap(label).position(Long.BYTES), key -> new TreeMap<>())
                .merge(Bytes.toLong(label), Long.valueOf(sequenceId.group(1)), Math::max);
          }
        }
      }
    }
    if (!lastLoadsByRange.values().stream()
        .allMatch(loads -> Comparators.isInOrder(loads.values(), Comparator.naturalOrder()))) {
      throw new RefusedException(
          "a second load of a key range into " + store + " was interrupted; restore again");
    }
  }
}
