package dev.tallow.plugin;

import dev.tallow.plugin.source.CellTypes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.PrivilegedExceptionAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  /** Reads one file of a bulk load, whose target is {@code family}. */
  @FunctionalInterface
  public interface FileInspector<T> {
    Optional<T> inspectFile(byte[] family, HFile.Reader reader) throws IOException;
  }

  private LoadedFamilies() {}

  /**
   * Compares the first and last key of each file, with the client's permissions. It must run before
   * HBase moves the files. HBase itself refuses a file that cannot be read.
   *
   * @param files the target family and the path of each file
   */
  public static void checkFiles(Configuration configuration, List<Pair<byte[], String>> files)
      throws DoNotRetryIOException {
    List<String> mismatches;
    try {
      mismatches = inspectFiles(configuration, files, LoadedFamilies::findMismatch);
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(LoadedFamilies.class)
          .warn("Tallow cannot read the files of a bulk load: {}", e.toString());
      return;
    }
    if (!mismatches.isEmpty()) {
      throw new DoNotRetryIOException(mismatches.get(0));
    }
  }

  /**
   * Opens each file with the client's permissions, and returns the results of {@code inspector}.
   */
  public static <T> List<T> inspectFiles(
      Configuration configuration, List<Pair<byte[], String>> files, FileInspector<T> inspector)
      throws IOException {
    PrivilegedExceptionAction<List<T>> inspection =
        () -> {
          List<T> results = new ArrayList<>();
          for (Pair<byte[], String> file : files) {
            Path path = new Path(file.getSecond());
            try (FileSystem fileSystem = openFileSystem(path, configuration);
                HFile.Reader reader =
                    HFile.createReader(
                        fileSystem, path, CacheConfig.DISABLED, true, configuration)) {
              inspector.inspectFile(file.getFirst(), reader).ifPresent(results::add);
            }
          }
          return results;
        };
    try {
      return RpcServer.getRequestUser().orElse(User.getCurrent()).runAs(inspection);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the files of a bulk load");
    }
  }

  /**
   * Bypasses Hadoop's cache, which also lists the result of {@link FileSystem#newInstance}. A
   * cached instance would outlive the request's user, and HBase closes all of that user's instances
   * when another of its loads ends.
   */
  private static FileSystem openFileSystem(Path path, Configuration configuration)
      throws IOException {
    String scheme =
        Objects.requireNonNullElse(
            path.toUri().getScheme(), FileSystem.getDefaultUri(configuration).getScheme());
    // HDFS's failover proxy uses Configuration's copy constructor, which omits the entries of a
    // region's configuration, because that only wraps others.
    Configuration copy = new Configuration(/* loadDefaults= */ false);
    copy.setClassLoader(configuration.getClassLoader());
    configuration.forEach(entry -> copy.set(entry.getKey(), entry.getValue()));
    copy.setBoolean("fs." + scheme + ".impl.disable.cache", true);
    return path.getFileSystem(copy);
  }

  private static Optional<String> findMismatch(byte[] family, HFile.Reader reader) {
    List<Cell> keys =
        Stream.concat(reader.getFirstKey().stream(), reader.getLastKey().stream()).toList();
    if (keys.stream().anyMatch(CellTypes::isUntypedPut)) {
      return Optional.of(
          "file %s has a cell that is neither a put nor a tombstone, so Tallow cannot back it up; write the file again with type Put"
              .formatted(reader.getPath()));
    }
    return keys.stream()
        .filter(key -> !CellUtil.matchingFamily(key, family))
        .findFirst()
        .map(
            key ->
                "file %s has cells of family '%s', so Tallow cannot back them up in family '%s'; write the file again with the target's family"
                    .formatted(
                        reader.getPath(),
                        Bytes.toStringBinary(CellUtil.cloneFamily(key)),
                        Bytes.toStringBinary(family)));
  }
}
