package dev.tallow.hbase.adapt;

import dev.tallow.hbase.CodecOptions;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.security.AccessControlException;

/** A flush that cannot load its family's ZSTD dictionary aborts the RegionServer. */
final class CompressionDictionaries {
  private CompressionDictionaries() {}

  /** {@code isInUse} decides for a path that only a RegionServer can resolve. */
  static void suspendMissingFiles(
      TableAttributes table, Configuration site, Predicate<String> isInUse) throws IOException {
    for (Attributes map : table.listAllMaps()) {
      String path = map.findValue(CodecOptions.DICTIONARY_KEY);
      if (path != null && !probeFile(site, path).orElseGet(() -> isInUse.test(path))) {
        map.suspendKey(CodecOptions.DICTIONARY_KEY);
      }
    }
  }

  /**
   * Keeps a table that only Tallow writes from starting to use a dictionary. The source may remove
   * one after a compaction that the copy never runs.
   */
  static void suspendUnusedFiles(TableAttributes table, Predicate<String> isInUse) {
    for (Attributes map : table.listAllMaps()) {
      String path = map.findValue(CodecOptions.DICTIONARY_KEY);
      if (path != null && !isInUse.test(path)) {
        map.suspendKey(CodecOptions.DICTIONARY_KEY);
      }
    }
  }

  /** Keeps the dictionary of each family of {@code current}, whose store files may need it. */
  static void keepFilesReadable(TableAttributes current, TableAttributes table, Configuration site)
      throws IOException {
    String key = CodecOptions.DICTIONARY_KEY;
    for (TableAttributes.Family family : table.families()) {
      Optional<String> path =
          current.families().stream()
              .filter(existing -> Arrays.equals(existing.name(), family.name()))
              .findAny()
              .flatMap(existing -> current.findStoreValue(existing, key));
      if (path.isPresent()
          && !path.equals(table.findStoreValue(family, key))
          && probeFile(site, path.get()).orElse(true)) {
        family.values().overrideValue(key, path.get());
      }
    }
  }

  static boolean usesDictionary(TableAttributes table, String path) {
    return table.listAllMaps().stream()
        .anyMatch(map -> path.equals(map.findValue(CodecOptions.DICTIONARY_KEY)));
  }

  /** Returns whether {@code path} is a file, or empty if the site's file systems cannot tell. */
  private static Optional<Boolean> probeFile(Configuration site, String path) throws IOException {
    try {
      URI uri = new Path(path).toUri();
      for (FileSystem fileSystem :
          List.of(FileSystem.get(site), CommonFSUtils.getRootDirFileSystem(site))) {
        URI root = fileSystem.getUri();
        if (uri.getPath().startsWith("/")
            && (uri.getScheme() == null || uri.getScheme().equalsIgnoreCase(root.getScheme()))
            && (uri.getAuthority() == null
                || uri.getAuthority().equalsIgnoreCase(root.getAuthority()))) {
          return Optional.of(fileSystem.getFileStatus(new Path(uri.getPath())).isFile());
        }
      }
      return Optional.empty();
    } catch (FileNotFoundException e) {
      return Optional.of(false);
    } catch (AccessControlException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }
}
