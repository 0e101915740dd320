package dev.tallow.hbase.wal;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.hbase.CellConverter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.jspecify.annotations.Nullable;

/** Reads bulk-loaded files from their store or, once compacted, from the archive. */
final class BulkLoadFiles implements Closeable {
  private final Configuration configuration;
  private final FileSystem fileSystem;

  BulkLoadFiles(Configuration configuration) throws IOException {
    this.configuration = configuration;
    this.fileSystem =
        ReplicaOrderingFileSystem.createClient(
            CommonFSUtils.getRootDir(configuration).toUri(), configuration);
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }

  /** Returns the name of a file of the load that exists nowhere. */
  Optional<String> findMissingFile(BulkLoadReference load) throws IOException {
    for (String file : load.files()) {
      if (!createLink(load, file).exists(fileSystem)) {
        return Optional.of(new Path(file).getName());
      }
    }
    return Optional.empty();
  }

  /** Among equal keys the first of a file wins, as in HBase. */
  CellCursor openCursor(BulkLoadReference load) throws IOException {
    List<CellCursor> cursors = new ArrayList<>();
    try {
      for (String file : load.files()) {
        cursors.add(openFile(createLink(load, file), load.sequenceId()));
      }
    } catch (IOException | RuntimeException e) {
      try (Closer closer = Closer.create()) {
        cursors.forEach(closer::register);
        throw closer.rethrow(e);
      }
    }
    AtomicReference<@Nullable Cell> previous = new AtomicReference<>();
    return CellCursors.filter(
        CellCursors.merge(cursors),
        cell -> {
          Cell last = previous.getAndSet(cell);
          return last == null || Cell.compareKeys(last, cell) != 0;
        });
  }

  private CellCursor openFile(HFileLink link, long sequenceId) throws IOException {
    HStoreFile file =
        new HStoreFile(
            new StoreFileInfo(configuration, fileSystem, link.getFileStatus(fileSystem), link),
            BloomType.NONE,
            CacheConfig.DISABLED);
    file.initReader();
    StoreFileScanner scanner = file.getPreadScanner(false, Long.MAX_VALUE, 0, false);
    return new CellCursor() {
      private boolean positioned;

      @Override
      public @Nullable Cell next() throws IOException {
        if (!positioned) {
          scanner.seek(KeyValue.LOWESTKEY);
          positioned = true;
        }
        org.apache.hadoop.hbase.Cell cell = scanner.next();
        Cell result = cell == null ? null : CellConverter.fromHBase(cell, sequenceId);
        scanner.shipped();
        return result;
      }

      @Override
      public void close() throws IOException {
        scanner.close();
        file.closeStoreFile(false);
      }
    };
  }

  private HFileLink createLink(BulkLoadReference load, String file) throws IOException {
    int separator = file.indexOf('/');
    return HFileLink.build(
        configuration,
        load.table(),
        load.encodedRegion(),
        file.substring(0, separator),
        file.substring(separator + 1));
  }
}
