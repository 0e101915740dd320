package dev.tallow.plugin;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.io.FSDataInputStreamWrapper;
import org.apache.hadoop.hbase.io.encoding.DataBlockEncoding;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.io.hfile.HFileScanner;
import org.apache.hadoop.hbase.io.hfile.ReaderContext;
import org.apache.hadoop.hbase.io.hfile.ReaderContextBuilder;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileReader;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Reads a store file so that no scan, flush or compaction skips one of its family tombstones.
 *
 * <p>A family tombstone has the empty qualifier, so it sorts behind the newer puts of that column.
 * HBase leaves a column either by a seek, which stops at such a tombstone, or by skipping the
 * column's cells, which does not. It skips a cell only if that cell's scanner reports the key of
 * the next block. This reader's scanners report none at a family tombstone.
 */
public class FamilyTombstoneReader extends StoreFileReader {
  /**
   * Takes over the state of {@code original}. HBase's only accessible constructor creates another
   * HFile reader, which gets no stream and is discarded.
   */
  protected FamilyTombstoneReader(StoreFileReader original, Configuration configuration)
      throws IOException, ReflectiveOperationException {
    super(
        ReaderContextBuilder.newBuilder(original.getReaderContext())
            .withReaderType(ReaderContext.ReaderType.STREAM)
            .withInputStreamWrapper(new FSDataInputStreamWrapper((FSDataInputStream) null))
            .build(),
        original.getHFileReader().getHFileInfo(),
        CacheConfig.DISABLED,
        /* storeFileInfo= */ null,
        configuration);
    for (Field field : StoreFileReader.class.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        field.set(this, field.get(original));
      }
    }
  }

  /**
   * Returns the reader to use instead of the unused {@code original}. A split's half file needs
   * none, because its scanners never report a block's key.
   */
  static StoreFileReader replaceReader(StoreFileReader original, Configuration configuration)
      throws IOException, ReflectiveOperationException {
    byte[] tombstoneCount =
        original.getHFileReader().getHFileInfo().get(HStoreFile.DELETE_FAMILY_COUNT);
    return original.getClass() == StoreFileReader.class
            && (tombstoneCount == null || Bytes.toLong(tombstoneCount) > 0)
        ? new FamilyTombstoneReader(original, configuration)
        : original;
  }

  @Override
  @SuppressWarnings("deprecation") // HBase's own implementation calls getScanner too.
  public StoreFileScanner getStoreFileScanner(
      boolean cacheBlocks,
      boolean pread,
      boolean isCompaction,
      long readPoint,
      long scannerOrder,
      boolean canOptimizeForNonNullColumn) {
    return new TombstoneScanner(
        getScanner(cacheBlocks, pread, isCompaction),
        isCompaction,
        reader.hasMVCCInfo(),
        readPoint,
        scannerOrder,
        canOptimizeForNonNullColumn);
  }

  /** Reports no key of the next block while it is at a family tombstone. */
  protected class TombstoneScanner extends StoreFileScanner {
    protected TombstoneScanner(
        HFileScanner cells,
        boolean isCompaction,
        boolean hasSequenceIds,
        long readPoint,
        long scannerOrder,
        boolean canOptimizeForNonNullColumn) {
      super(
          FamilyTombstoneReader.this,
          cells,
          /* useMVCC= */ !isCompaction,
          hasSequenceIds,
          readPoint,
          scannerOrder,
          canOptimizeForNonNullColumn,
          getHFileReader().getDataBlockEncoding() == DataBlockEncoding.ROW_INDEX_V1);
    }

    @Override
    public @Nullable Cell getNextIndexedKey() {
      Cell cell = peek();
      return cell != null
              && (PrivateCellUtil.isDeleteFamily(cell)
                  || PrivateCellUtil.isDeleteFamilyVersion(cell))
          ? null
          : super.getNextIndexedKey();
    }
  }
}
