package dev.tallow.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.security.PrivilegedExceptionAction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.CompoundConfiguration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.util.Pair;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadedFamiliesTest {
  private static final byte[] KEY = {'k'};
  private static final AtomicInteger CLOSE_COUNT = new AtomicInteger();

  /** Unlike HDFS, a local file system still reads after it is closed. */
  public static final class CountingFileSystem extends RawLocalFileSystem {
    @Override
    public void close() throws IOException {
      CLOSE_COUNT.incrementAndGet();
      super.close();
    }
  }

  @Test
  void endOfTheSameUsersOtherLoadLeavesTheInspectionsFileSystemOpen(@TempDir File directory)
      throws Exception {
    Configuration configuration = HBaseConfiguration.create();
    Path path = writeFile(configuration, directory);
    configuration.setClass("fs.file.impl", CountingFileSystem.class, FileSystem.class);
    UserGroupInformation user = UserGroupInformation.createRemoteUser("loader");
    PrivilegedExceptionAction<List<Integer>> inspection =
        () ->
            LoadedFamilies.inspectFiles(
                configuration,
                List.of(Pair.newPair(KEY, path.toString())),
                (family, reader) -> {
                  FileSystem.closeAllForUGI(user);
                  return Optional.of(CLOSE_COUNT.get());
                });

    assertThat(user.doAs(inspection)).containsExactly(0);
    assertThat(CLOSE_COUNT).hasValue(1);
  }

  /** Copies its configuration as HDFS's failover proxy provider does. */
  public static final class CopyingFileSystem extends RawLocalFileSystem {
    @Override
    public void initialize(URI uri, Configuration configuration) throws IOException {
      if (new Configuration(configuration).get("dfs.nameservices") == null) {
        throw new IOException("the configuration's copy lacks dfs.nameservices");
      }
      super.initialize(uri, configuration);
    }
  }

  @Test
  void fileSystemGetsThePropertiesOfARegionsConfiguration(@TempDir File directory)
      throws Exception {
    Configuration configuration = HBaseConfiguration.create();
    Path path = writeFile(configuration, directory);
    configuration.setClass("fs.file.impl", CopyingFileSystem.class, FileSystem.class);
    configuration.set("dfs.nameservices", "ha");

    assertThat(
            LoadedFamilies.inspectFiles(
                new CompoundConfiguration().add(configuration),
                List.of(Pair.newPair(KEY, path.toString())),
                (family, reader) -> Optional.of(reader.getEntries())))
        .containsExactly(1L);
  }

  private static Path writeFile(Configuration configuration, File directory) throws IOException {
    Path path = new Path(new File(directory, "hfile").toURI());
    try (HFile.Writer writer =
        HFile.getWriterFactoryNoCache(configuration)
            .withPath(FileSystem.getLocal(configuration).getRaw(), path)
            .withFileContext(new HFileContextBuilder().build())
            .create()) {
      writer.append(new KeyValue(KEY, KEY, KEY, KEY));
    }
    return path;
  }
}
