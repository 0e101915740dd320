package dev.tallow.hbase.snapshot;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;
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

  @Test
  void archivedFileBehindTheLinkOfACloneIsMeasured(@TempDir java.nio.file.Path root)
      throws IOException {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, root.toUri().toString());
    FileSystem fileSystem = FileSystem.getLocal(configuration);
    TableName original = TableName.valueOf("acme:original");
    Path archive = HFileArchiveUtil.getTableArchivePath(configuration, original);
    try (FSDataOutputStream output = fileSystem.create(new Path(archive, "12ab/f/34cd"))) {
      output.write(new byte[100]);
    }
    String link = "f/" + HFileLink.createHFileLinkName(original, "12ab", "34cd");
    SnapshotFiles files =
        new SnapshotFiles(
            configuration,
            fileSystem,
            TableName.valueOf("acme:clone"),
            "56ef",
            KeyRange.ALL,
            List.of(link));
    HFileLink resolved = files.getRegion(new byte[0]).files().get(0).link();
    checkState(resolved.exists(fileSystem), "%s has no file", resolved);

    assertThat(files.measureArchivedBytes(List.of())).isEqualTo(100);

    // While the clone has the link, deleting the snapshot would free nothing.
    fileSystem.createNewFile(new Path(root.toUri() + "data/acme/clone/56ef/" + link));
    assertThat(files.measureArchivedBytes(List.of())).isZero();
  }
}
