package dev.tallow.hbase.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFilesTest {
  @Test
  void directoryThatIsDeletedDuringTheListingHidesNoOtherFile(@TempDir java.nio.file.Path archive)
      throws IOException {
    Files.createDirectory(archive.resolve("empty"));
    Files.createDirectory(archive.resolve("region"));
    Files.write(archive.resolve("region/pinned"), new byte[100]);
    Files.write(archive.resolve("region/unpinned"), new byte[7]);
    try (FileSystem cleaned =
        new RawLocalFileSystem() {
          @Override
          public FileStatus[] listStatus(Path directory) throws IOException {
            FileStatus[] children = super.listStatus(directory);
            Files.deleteIfExists(archive.resolve("empty"));
            return children;
          }
        }) {
      cleaned.initialize(archive.toUri(), new Configuration());

      assertThat(SnapshotFiles.measureFiles(cleaned, new Path(archive.toUri()), Set.of("pinned")))
          .isEqualTo(100);
    }
  }
}
