package dev.tallow.remote.standby;

import dev.tallow.common.model.Event;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Stall;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.standby.StandbyCluster.UnreadableFile;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Continues the scrub of a copy that has become primary, because no check can read a large copy
 * before that. Clients write to it, so a damaged table is not loaded again. It is recorded instead,
 * which stops expiry and keeps the primary's fulls from disproving the backups that have its rows.
 */
public record PrimaryScrubber(TenantCatalog catalog, Function<Site, StandbyCluster> clusters) {
  public static final String JOB = "primary-scrub";

  /** Whether the tenant's primary is, or once was, a standby. */
  public static boolean isScrubbed(CatalogState state) {
    Controls controls = state.controls();
    return !state.dropped()
        && (controls.failover() != null
            ? controls.isActiveBranch()
            : controls.getPrimary().terms().stream()
                .anyMatch(term -> term.primary() == Site.REMOTE));
  }

  /** Returns whether no table is damaged. Throws if HDFS cannot serve a file for now. */
  public boolean runOnce() throws IOException {
    CatalogState state = catalog.getCommittedState();
    PrimaryRecord record = state.controls().getPrimary();
    Map<String, String> known = state.conditions().damagedTables();
    if (record.phase() != PrimaryRecord.Phase.ACTIVE) {
      return known.isEmpty();
    }
    Map<String, UnreadableFile> files;
    try {
      files = isScrubbed(state) ? scrubTables(clusters.apply(record.getPrimarySite())) : Map.of();
    } catch (IOException e) {
      // Capture reports a primary that does not answer.
      LoggerFactory.getLogger(PrimaryScrubber.class)
          .info("the primary of {} was not scrubbed: {}", catalog.getTenant(), e.toString());
      return known.isEmpty();
    }
    Map<String, String> damaged = new TreeMap<>();
    files.forEach(
        (table, file) -> {
          if (file.isDamaged() || known.containsKey(table)) {
            damaged.put(table, known.getOrDefault(table, file.message()));
          }
        });
    if (!damaged.equals(known)) {
      recordDamage(record, damaged);
    }
    for (Map.Entry<String, UnreadableFile> file : files.entrySet()) {
      if (!damaged.containsKey(file.getKey())) {
        throw new IOException(describeTable(file.getKey(), file.getValue().message()));
      }
    }
    return damaged.isEmpty();
  }

  private Map<String, UnreadableFile> scrubTables(StandbyCluster cluster) throws IOException {
    String namespace = catalog.getTenant().name();
    Map<String, UnreadableFile> files = new TreeMap<>();
    for (String table :
        cluster.inspect(namespace).map(StandbyCluster.Holder::tables).orElse(Set.of())) {
      // A client's DDL can remove a file during one probe.
      if (cluster.scrubTable(namespace, table).isPresent()) {
        cluster.scrubTable(namespace, table).ifPresent(file -> files.put(table, file));
      }
    }
    return files;
  }

  private void recordDamage(PrimaryRecord record, Map<String, String> damaged) throws IOException {
    catalog.commit(
        update -> {
          CatalogState state = update.getState();
          if (!state.controls().getPrimary().getTerm().equals(record.getTerm())) {
            return;
          }
          update.setConditions(state.conditions().withDamagedTables(damaged));
          damaged.forEach(
              (table, evidence) -> {
                if (!state.conditions().damagedTables().containsKey(table)) {
                  update.addEvent(
                      Event.Type.STANDBY_DATA_LOSS,
                      describeTable(table, evidence) + "; no backup expires until it is repaired");
                }
              });
        });
  }

  /** Returns the problem to report while a table is damaged. */
  public static Optional<Stall> findStall(String namespace, CatalogState state, long now) {
    return state.conditions().damagedTables().entrySet().stream()
        .findFirst()
        .map(
            table ->
                new Stall(
                    JOB,
                    namespace,
                    now,
                    describeTable(table.getKey(), table.getValue()),
                    "switch over to the standby, or restore the table; see docs/runbooks.md"));
  }

  private static String describeTable(String table, String evidence) {
    return "table %s of the primary cannot be read: %s".formatted(table, evidence);
  }
}
