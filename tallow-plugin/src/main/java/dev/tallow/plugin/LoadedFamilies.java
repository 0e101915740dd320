package dev.tallow.plugin;

import dev.tallow.plugin.source.CellTypes;
import java.io.IOException;
import java.security.PrivilegedExceptionAction;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.slf4j.LoggerFactory;

/**
 * Refuses a bulk load whose files were written for another family. HBase does not check that, and
 * then returns cells of a family that the table lacks, which no mutation can write to a copy. The
 * same applies to invalid {@link CellTypes}.
 */
public final class LoadedFamilies {
  private LoadedFamilies() {}

  /**
   * Compares the first and last key of each file, with the client's permissions. It must run before
   * HBase moves the files. HBase itself refuses a file that cannot be read.
   *
   * @param files the target family and the path of each file
   */
  public static void checkFiles(Configuration configuration, List<Pair<byte[], String>> files)
      throws DoNotRetryIOException {
    Optional<String> mismatch;
    try {
      PrivilegedExceptionAction<Optional<String>> search = () -> findMismatch(configuration, files);
      mismatch = RpcServer.getRequestUser().orElse(User.getCurrent()).runAs(search);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return;
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(LoadedFamilies.class)
          .warn("Tallow cannot read the files of a bulk load: {}", e.toString());
      return;
    }
    if (mismatch.isPresent()) {
      throw new DoNotRetryIOException(mismatch.get());
    }
  }

  private static Optional<String> findMismatch(
      Configuration configuration, List<Pair<byte[], String>> files) throws IOException {
    for (Pair<byte[], String> file : files) {
      Path path = new Path(file.getSecond());
      // A cached instance would outlive the request's user.
      try (FileSystem fileSystem = FileSystem.newInstance(path.toUri(), configuration);
          HFile.Reader reader =
              HFile.createReader(fileSystem, path, CacheConfig.DISABLED, true, configuration)) {
        List<Cell> keys =
            Stream.concat(reader.getFirstKey().stream(), reader.getLastKey().stream()).toList();
        if (keys.stream().anyMatch(CellTypes::isUntypedPut)) {
          return Optional.of(
              "file %s has a cell that is neither a put nor a tombstone, so Tallow cannot back it up; write the file again with type Put"
                  .formatted(path));
        }
        Optional<String> mismatch =
            keys.stream()
                .filter(key -> !CellUtil.matchingFamily(key, file.getFirst()))
                .map(key -> Bytes.toStringBinary(CellUtil.cloneFamily(key)))
                .findFirst();
        if (mismatch.isPresent()) {
          return Optional.of(
              "file %s has cells of family '%s', so Tallow cannot back them up in family '%s'; write the file again with the target's family"
                  .formatted(path, mismatch.get(), Bytes.toStringBinary(file.getFirst())));
        }
      }
    }
    return Optional.empty();
  }
}
