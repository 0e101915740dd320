package dev.tallow.hbase.wal;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.hbase.snapshot.LoadedCells;
import dev.tallow.plugin.source.StoreFileLinks;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.util.CommonFSUtils;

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

  CellCursor openCursor(BulkLoadReference load) throws IOException {
    return CellCursors.map(
        LoadedCells.openCursor(
            configuration, fileSystem, load.table(), load.encodedRegion(), load.files()),
        cell -> cell.withPosition(0, load.sequenceId()));
  }

  private HFileLink createLink(BulkLoadReference load, String file) throws IOException {
    int separator = file.indexOf('/');
    return StoreFileLinks.createLink(
        configuration,
        load.table(),
        load.encodedRegion(),
        file.substring(0, separator),
        file.substring(separator + 1));
  }
}
