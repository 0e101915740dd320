package dev.tallow.hbase.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSError;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports into a directory that other programs use too. */
class ExportTargetTest {
  private final ExportTarget target = new ExportTarget(new Configuration());
  @TempDir private Path directory;

  private RestoreSpec createSpec(String id) {
    RestoreRequest request =
        new RestoreRequest(
            "acme",
            null,
            1L,
            "file://" + directory,
            null,
            null,
            KeyRange.ALL,
            false,
            RestoreRequest.Site.JSONL_EXPORT,
            false,
            false,
            false);
    return new RestoreSpec(
        id, request, new TenantId("acme", 1), 1, null, 1, false, List.of(), List.of());
  }

  private Path createForeignFile() throws IOException {
    return Files.createFile(
        Files.createDirectories(directory.resolve("_temporary/0")).resolve("part-r-00000"));
  }

  @Test
  void outputOfAnotherJobIsRefusedAndKept() throws IOException {
    Path foreign = createForeignFile();
    RestoreSpec spec = createSpec("r1");

    assertThatThrownBy(() -> target.checkTarget("file://" + directory, List.of(), 0))
        .hasMessageContaining("is not empty");
    assertThatThrownBy(() -> target.prepare(spec, List.of(), List.of()))
        .hasMessageContaining("is not empty");
    target.deleteStaging(spec);

    assertThat(directory.resolve("_temporary").toFile().list()).containsExactly("0");
    assertThat(foreign).exists();
  }

  @Test
  void directoryThatHdfsCannotNameIsBadInput() {
    String uri = "hdfs://127.0.0.1:70000/exports";
    assertThatThrownBy(() -> target.checkTarget(uri, List.of(), 0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(uri);
  }

  @Test
  void fullLocalDiskIsAnIoException() throws IOException {
    RestoreSpec spec = createSpec("r1");
    target.prepare(spec, List.of(), List.of());
    Files.writeString(directory.resolve("_temporary/tallow-r1.table-0"), "{}");
    CellCursor failing =
        () -> {
          try (FileSystem files = new RawLocalFileSystem()) {
            files.initialize(URI.create("file:///"), new Configuration());
            try (OutputStream output = files.append(new org.apache.hadoop.fs.Path("/dev/full"))) {
              output.write(1);
            }
          }
          return null;
        };

    assertThatIOException()
        .isThrownBy(() -> target.load(spec, 0, failing))
        .withCauseInstanceOf(FSError.class);
  }

  @Test
  void outputOfAJobThatStartsLaterIsKept() throws IOException {
    RestoreSpec spec = createSpec("r1");
    target.prepare(spec, List.of(), List.of());
    Path foreign = createForeignFile();

    target.publish(spec, List.of(), NamespaceSettings.DEFAULT);
    target.deleteStaging(spec);

    assertThat(foreign).exists();
  }

  @Test
  void secondExportIsRefusedAndTheFirstCompletesWithAPrivateManifest() throws IOException {
    RestoreSpec first = createSpec("r1");
    RestoreSpec second = createSpec("r12");
    target.prepare(first, List.of(), List.of());

    assertThatThrownBy(() -> target.prepare(second, List.of(), List.of()))
        .isInstanceOf(RefusedException.class);
    target.prepare(first, List.of(), List.of());
    target.deleteStaging(second);
    target.publish(first, List.of(), NamespaceSettings.DEFAULT);
    target.deleteStaging(first);

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("manifest.json", "tables");
    assertThat(Files.getPosixFilePermissions(directory.resolve("manifest.json")))
        .doesNotContain(PosixFilePermission.OTHERS_READ);
  }
}
