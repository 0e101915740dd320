package dev.tallow.rpc.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimelineViewTest {
  private static final TenantId TENANT = new TenantId("acme", 1);

  @Test
  void gapEndsAtTheCutOfTheNextFullAndAPromotionBeginsOne(@TempDir Path directory)
      throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    TenantCatalog catalog =
        new Repository(storage, InstantSource.fixed(Instant.ofEpochMilli(9_000))).open(TENANT);
    catalog.appendSegments(
        List.of(
            Segment.ofIdle(0, 1_000),
            Segment.ofGap(1_000, 2_000, new Gap(Gap.Cause.CAP_BREACH, "cap reached")),
            Segment.ofIdle(2_000, 9_000)),
        0);
    assertThat(TimelineView.of(TENANT, catalog.refresh(), 0).gaps().get(0).to()).isNull();

    String id = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    FullManifest manifest = new FullManifest(4_000, 5_000, NamespaceSettings.DEFAULT, List.of());
    storage
        .objects()
        .create(catalog.getFullDirectory(id) + "/manifest", storage.documents().encode(manifest));
    catalog.storeFull(id, new Backup.Stored("manifest", 4_000, 5_000), 1, 1);

    assertThat(TimelineView.of(TENANT, catalog.refresh(), 0).gaps())
        .extracting(TimelineView.GapSpan::to)
        .containsExactly(Instant.ofEpochMilli(5_000));

    catalog.updateControls(
        controls ->
            controls.withDivergence(
                new Controls.Divergence(new TenantId("acme", 7_000), 6_000, Long.MAX_VALUE)));
    TimelineView promoted = TimelineView.of(TENANT, catalog.refresh(), 0);
    assertThat(promoted.restorable())
        .containsExactly(TimelineView.Span.of(5_000, 6_000L, "restorable"));
    assertThat(promoted.gaps().get(1).from()).isEqualTo(Instant.ofEpochMilli(6_000));
    assertThat(promoted.gaps().get(1).message()).contains("acme@");

    TimelineView.Span later = TimelineView.Span.of(8_000, 9_000L, "restorable");
    TimelineView copy =
        new TimelineView(List.of(later), List.of(), List.of(), List.of())
            .prependOrigin(catalog.refresh(), 6_000);
    assertThat(copy.restorable()).containsExactly(promoted.restorable().get(0), later);
    assertThat(copy.gaps())
        .singleElement()
        .matches(gap -> gap.from().toEpochMilli() == 6_000 && gap.to().equals(later.from()));
  }
}
