package dev.tallow.remote.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.catalog.Sharing;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repairs of fulls that each have one chunk with the same rows. */
class ObjectRepairerTest {
  private static final TenantId TENANT = RepositoryFixture.TENANT;
  private static final String TABLE = RepositoryFixture.TABLE;

  private RepositoryFixture fixture;
  private RunFormat format;
  private final List<Cell> cells = new ArrayList<>();

  @BeforeEach
  void openRepository(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    format = fixture.storage.getRunFormat(TENANT);
    for (byte row = 0; row < 100; row++) {
      byte[] key = {row};
      cells.add(
          Rows.toStoredCell(
              new Cell(key, new byte[] {'f'}, Cell.EMPTY, 1, CellType.PUT, key, Cell.EMPTY, 1, 1)));
    }
  }

  @Test
  void lostManifestOfAnUnrelatedFullPreventsNoRepair() throws IOException {
    RunFormat.Encoded run = Rows.encode(format, TABLE, cells);
    String unrelated = completeFull(run, Sharing.NONE);
    String damaged = completeFull(run, Sharing.NONE);
    completeFull(run, Sharing.NONE);
    deleteObject(unrelated, "manifest");
    deleteObject(damaged, run.object().name());

    verifyTwice();

    assertThat(fixture.getBackup(unrelated).state()).isEqualTo(Backup.State.FAILED);
    assertThat(fixture.getBackup(damaged).state()).isEqualTo(Backup.State.COMPLETE);
  }

  @Test
  void objectIsNotRewrittenWhileAFullThatMayUseItIsUnreadable() throws IOException {
    RunFormat.Encoded run = Rows.encode(format, TABLE, cells);
    String damaged = completeFull(run, Sharing.NONE);
    String sharer = completeFull(run, new Sharing(Set.of(damaged), Set.of(damaged)));
    completeFull(run, Sharing.NONE);
    deleteObject(sharer, "manifest");
    deleteObject(damaged, run.object().name());

    verifyTwice();

    assertThat(fixture.getBackup(damaged).state()).isEqualTo(Backup.State.FAILED);
  }

  @Test
  void repairThatAnotherHasOvertakenKeepsTheObjectAndItsParity() throws IOException {
    RunFormat.Encoded run = Rows.encode(format, TABLE, cells);
    String path = getPath(completeFull(run, Sharing.NONE), run.object().name());
    byte[] contentWithUnusedRun = Bytes.concat(run.content(), new byte[] {1, 2, 3});
    fixture.storage.objects().replace(path, contentWithUnusedRun);
    TenantRepository catalog = fixture.repository.open(TENANT);
    ParityGroups groups = new ParityGroups(catalog);
    groups.createGroup(List.of(path.substring(catalog.getDirectory().length() + 1)));

    ObjectRepairer.repairObjects(catalog, Set.of(path));

    assertThat(groups.listGroups()).hasSize(1);
    assertThat(fixture.storage.objects().read(path)).isEqualTo(contentWithUnusedRun);
  }

  @Test
  void runOfAnotherEncoderIsRepairedFromAnEqualRun() throws IOException {
    RunFormat.Writer writer = format.newWriter(RunFormat.Effort.FAST);
    cells.forEach(cell -> writer.append(TABLE, cell));
    RunFormat.Encoded run = Rows.finishChunk(writer);
    assertThat(run.content()).isNotEqualTo(Rows.encode(format, TABLE, cells).content());
    String damaged = completeFull(run, Sharing.NONE);
    completeFull(run, Sharing.NONE);
    deleteObject(damaged, run.object().name());

    verifyTwice();

    assertThat(fixture.getBackup(damaged).state()).isEqualTo(Backup.State.COMPLETE);
    assertThat(fixture.storage.objects().read(getPath(damaged, run.object().name())))
        .isEqualTo(run.content());
  }

  private String completeFull(RunFormat.Encoded run, Sharing sharing) throws IOException {
    String id = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    long logFrom = fixture.appendRow();
    long cut = fixture.appendRow();
    FullManifest.TableBaseline table =
        new FullManifest.TableBaseline(
            new TableSchema(TABLE, Cell.EMPTY, List.of()),
            true,
            logFrom,
            cut,
            List.of(),
            List.of(),
            List.of(new FullManifest.Chunk(KeyRange.ALL, List.of(run.object()))));
    FullManifest manifest =
        new FullManifest(logFrom, cut, NamespaceSettings.DEFAULT, List.of(table));
    fixture.storage.objects().create(getPath(id, run.object().name()), run.content());
    fixture
        .storage
        .objects()
        .create(getPath(id, "manifest"), fixture.storage.documents().encode(manifest));
    fixture.catalog.storeFull(id, new Backup.Stored("manifest", logFrom, cut, null, sharing), 1, 1);
    assertThat(fixture.getBackup(id).state()).isEqualTo(Backup.State.COMPLETE);
    return id;
  }

  private String getPath(String fullId, String name) {
    return fixture.catalog.getFullDirectory(fullId) + "/" + name;
  }

  private void deleteObject(String fullId, String name) throws IOException {
    fixture.storage.objects().delete(getPath(fullId, name));
  }

  /** The first verification records the damage, and the second repairs it. */
  private void verifyTwice() throws IOException {
    Verifier verifier = new Verifier(fixture.repository);
    assertThat(verifier.verify(TENANT, Verifier.Depth.CHECKSUM).problems()).isNotEmpty();
    verifier.verify(TENANT, Verifier.Depth.CHECKSUM);
  }
}
