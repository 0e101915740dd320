package dev.tallow.tests.monitoring;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes the catalogs of tenants with 30 days of history. They have no data, and no namespace at
 * the source.
 */
final class SyntheticHistory {
  static final int TENANT_COUNT = 400;

  /** These tenants have an incremental every 15 minutes, and the others one every 3 hours. */
  private static final int DENSE_TENANT_COUNT = 20;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private SyntheticHistory() {}

  static String getName(int index) {
    return "customer_production_europe_west_analytics_%03d".formatted(index);
  }

  /**
   * Tenant 7 is outside its target and tenant 9 is dropped. The log of the others ends after the
   * test.
   */
  static void writeCatalogs(Storage storage, long now) throws IOException {
    Repository repository = new Repository(storage, InstantSource.system());
    IoFutures.mapAll(
        IntStream.range(0, TENANT_COUNT).boxed().toList(),
        index -> {
          long start = now - 30 * DAY_MILLIS + index % 7 * DAY_MILLIS / 8;
          TenantCatalog catalog = repository.open(new TenantId(getName(index), start));
          CatalogState written =
              storage
                  .logs()
                  .open(catalog.getDirectory() + "/catalog", CatalogMachine.INSTANCE)
                  .commit(state -> listChanges(index, start, now))
                  .state();
          for (Backup full : written.backups().stream().filter(Backup::isFull).toList()) {
            FullManifest manifest =
                new FullManifest(
                    full.requireCut(), full.requireCut(), NamespaceSettings.DEFAULT, List.of());
            storage
                .objects()
                .create(
                    catalog.getFullDirectory(full.id()) + "/manifest",
                    storage.documents().encode(manifest));
          }
          return index;
        });
  }

  private static List<CatalogChange> listChanges(int index, long start, long now) {
    long logEnd =
        index == 7 || index == 9 ? now - DAY_MILLIS : now + Duration.ofMinutes(30).toMillis();
    long gapEnd = start + 14 * DAY_MILLIS;
    long gapStart = index % 5 == 2 ? gapEnd - DAY_MILLIS : gapEnd;
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(new CatalogChange.AppendSegment(Segment.ofIdle(0, gapStart)));
    if (gapStart < gapEnd) {
      Gap gap =
          new Gap(Gap.Cause.CAP_BREACH, "the retained log exceeded the cap")
              .assignId(gapEnd, gapStart);
      changes.add(new CatalogChange.AppendSegment(Segment.ofGap(gapStart, gapEnd, gap)));
      changes.add(
          new CatalogChange.AddEvent(Event.ofGap(gapEnd, getName(index), gapStart, gapEnd, gap)));
    }
    List<TimedOperation> operations =
        index == 9 ? List.of(new TimedOperation(logEnd, new Operation.DropNamespace())) : List.of();
    changes.add(
        new CatalogChange.AppendSegment(new Segment(gapEnd, logEnd, List.of(), operations, null)));
    long interval = index < DENSE_TENANT_COUNT ? DAY_MILLIS / 96 : DAY_MILLIS / 8;
    Backup previous = null;
    for (long cut = start; cut <= Math.min(now, logEnd); cut += interval) {
      String suffix = Long.toString(cut, Character.MAX_RADIX);
      if ((cut - start) % (7 * DAY_MILLIS) == 0) {
        String id = getName(index) + "-f" + suffix;
        Backup.Full full =
            new Backup.Full(
                Backup.Reason.SCHEDULED,
                false,
                new Backup.Stored("manifest", cut, cut),
                false,
                false);
        for (Backup.State state : List.of(Backup.State.RUNNING, Backup.State.COMPLETE)) {
          previous =
              new Backup(
                  id, state, null, id, cut, cut, cut + 600_000, 90_000_000_000L, 4_000_000, full);
          changes.add(new CatalogChange.PutBackup(previous));
        }
      } else if (cut <= gapStart || cut > gapEnd) {
        previous =
            new Backup(
                getName(index) + "-i" + suffix,
                Backup.State.COMPLETE,
                previous.id(),
                previous.anchor(),
                cut,
                cut,
                cut,
                80_000_000,
                80_000_000,
                null);
        changes.add(new CatalogChange.PutBackup(previous));
      }
    }
    return changes;
  }
}
