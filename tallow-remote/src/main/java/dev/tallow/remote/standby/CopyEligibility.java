package dev.tallow.remote.standby;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The precondition of every change of primary, and of its dry run. A copy may become primary if:
 *
 * <ol>
 *   <li>its cut is one of the tenant's history: {@link #checkHistory};
 *   <li>its load has completed. Servers know that from the catalog's sync point, and a command
 *       without them from {@link #findIncompleteLoad};
 *   <li>its files are readable: {@link FileCheck}.
 * </ol>
 *
 * <p>Servers first load what the copy lacks. Where nothing can be loaded, the request is refused
 * unless it has {@code --keep-copy}.
 */
public final class CopyEligibility {
  /** Bounds the delay of a promotion. The periodic scrub reads the tables that exceed it. */
  private static final long MAX_READ_BYTES = 128 << 20;

  private CopyEligibility() {}

  /**
   * Throws {@link RefusedException} if the newest cut that the copy has or could load precedes the
   * end of a rejoin's baseline. That cut is the deposed site's, whatever its time.
   */
  public static void checkHistory(TenantId tenant, CatalogState state) {
    long cut =
        Math.max(
            StandbyStatus.computeAppliedTime(state),
            Chains.findNewestWindow(state).map(Window::to).orElse(0L));
    Controls.Divergence divergence = state.controls().findClosedDivergence(cut).orElse(null);
    if (divergence != null) {
      throw new RefusedException(
          "the %s site lacks the writes of tenant %s since its promotion at %s, and the baseline that has them is not complete; wait for it, or add --keep-copy to a promotion, which then holds only the writes up to that time; 'tallow restore %s --latest --to-namespace NS' returns the later ones"
              .formatted(
                  state.controls().getStandbySite(),
                  tenant.name(),
                  Instant.ofEpochMilli(divergence.from()),
                  divergence.branch()));
    }
    if (precedesForcedTerm(state, cut)) {
      throw new RefusedException(
          "the %s site lacks the writes of tenant %s since the forced change of its primary at %s, and the baseline that has them is not complete; wait for it, or add --keep-copy to a promotion, which then holds only the writes up to that time"
              .formatted(
                  state.controls().getStandbySite(),
                  tenant.name(),
                  Instant.ofEpochMilli(state.controls().getPrimary().getLogBoundary())));
    }
  }

  /** A forced term ends the chains, so only its primary has its writes until a new baseline. */
  private static boolean precedesForcedTerm(CatalogState state, long cut) {
    Term term = state.controls().getPrimary().listUninterruptedTerms().get(0);
    return term.cause().isForced() && cut < term.boundaryTime();
  }

  /** Returns the window whose end a baseline loads, unless {@link #checkHistory} refuses it. */
  static Optional<Window> findLoadableWindow(CatalogState state) {
    return Chains.findNewestWindow(state)
        .filter(
            window ->
                state.standby().skipsLoads()
                    || (state.controls().findClosedDivergence(window.to()).isEmpty()
                        && !precedesForcedTerm(state, window.to())));
  }

  /**
   * Describes why the site's own records do not prove that it has a complete copy.
   *
   * <p>A switchover leaves its drained site with every write. After a forced term, only an
   * applier's mark at or after the term's boundary proves a load, because a rejoin changes the role
   * first.
   */
  public static Optional<String> findIncompleteLoad(
      SiteRecord record, long mark, StandbyCluster.@Nullable Holder holder) {
    if (record.term().primary() == record.site()) {
      return Optional.empty();
    }
    if (record.role() == SiteRole.FENCED) {
      return Optional.of("is fenced");
    }
    if (holder != null
        && (holder.target().baselining()
            || holder.tables().stream().anyMatch(name -> name.startsWith(StagingTables.PREFIX)))) {
      return Optional.of("is being reloaded");
    }
    return record.term().cause().isForced() && mark < record.term().boundaryTime()
        ? Optional.of("has not been loaded since its rejoin")
        : Optional.empty();
  }

  /** Describes the first unreadable one of the tables that the catalog expects of the copy. */
  public static Optional<String> findUnreadableTable(StandbyCluster cluster, TenantCatalog catalog)
      throws IOException {
    return new FileCheck(cluster, catalog.getTenant().name())
        .findUnreadableTable(CopyScrubber.listTables(catalog.getState().standby()));
  }

  /**
   * Returns whether the copy's files are readable. Otherwise it has the damaged tables loaded
   * again, or throws if a table cannot be read for now.
   */
  public static boolean verifyReadable(StandbyContext context) throws IOException {
    return new CopyScrubber(context).verifyReadable(context.catalog().refresh().standby());
  }

  /**
   * One check of a copy's files. Every table must have all its files, and no block that HDFS or a
   * scrub knows to be corrupt. Tables are also read completely, up to 128 MiB in all.
   */
  public static final class FileCheck {
    private final StandbyCluster cluster;
    private final String namespace;
    private long remainingBytes = MAX_READ_BYTES;

    public FileCheck(StandbyCluster cluster, String namespace) {
      this.cluster = cluster;
      this.namespace = namespace;
    }

    Optional<StandbyCluster.UnreadableFile> readTable(String table) throws IOException {
      StandbyCluster.TableRead read = cluster.readTable(namespace, table, remainingBytes);
      remainingBytes -= read.byteCount();
      return read.findUnreadableFile();
    }

    public Optional<String> findUnreadableTable(Collection<String> tables) throws IOException {
      for (String table : tables) {
        Optional<StandbyCluster.UnreadableFile> file = readTable(table);
        if (file.isPresent()) {
          return Optional.of(CopyScrubber.describeTable(table, file.get().message()));
        }
      }
      return Optional.empty();
    }
  }
}
