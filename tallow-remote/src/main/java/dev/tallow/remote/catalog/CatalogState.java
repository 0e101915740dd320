package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tallow.common.group.Attachments;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Segment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's catalog, as a checkpoint stores it. Each interface has the queries of one part.
 *
 * @param events the most recent events, oldest first
 * @param unverified what a process checks before it uses this state; the next commit replaces it
 * @param pageStore set in each state with pages that a {@link TenantCatalog} returns or decides on
 */
public record CatalogState(
    List<Segment> log,
    long logEnd,
    List<Backup> backups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<BackupPage> backupPages,
    StandbyState standby,
    Garbage garbage,
    List<Event> events,
    boolean dropped,
    Controls controls,
    Conditions conditions,
    Tails tails,
    @Nullable UnverifiedObjects unverified,
    @JsonIgnore @Nullable PageStore pageStore)
    implements LogState, BackupState, GarbageState {

  public static final CatalogState EMPTY =
      new CatalogState(
          List.of(),
          0,
          List.of(),
          List.of(),
          StandbyState.INITIAL,
          Garbage.NONE,
          List.of(),
          false,
          Controls.NONE,
          Conditions.NONE,
          Tails.NONE,
          null,
          null);

  /** A checkpoint may lack {@code controls}, {@code conditions}, {@code tails} and pages. */
  public CatalogState {
    backupPages = Objects.requireNonNullElse(backupPages, List.of());
    conditions = Objects.requireNonNullElse(conditions, Conditions.NONE);
    tails = Objects.requireNonNullElse(tails, Tails.NONE);
    controls = Objects.requireNonNullElse(controls, Controls.NONE);
  }

  /** Must be called on a state as it was committed, whose log no tail or idle range extends. */
  public Attachments getAttachments(long now) {
    return new Attachments(
        controls.getPrimary().getTerm().number(),
        logEnd,
        logEnd > 0 && !dropped && !tails.isBlocked(now),
        tails.attachments());
  }

  /** Throws unless the catalog is the tenant's only commit point. */
  public void requireDetached() {
    if (!tails.attachments().isEmpty()) {
      throw new AttachedTenantException(tails);
    }
  }

  @Override
  public PageStore getPageStore() {
    return Objects.requireNonNull(
        pageStore, "the state has pages, but is not from a TenantCatalog");
  }

  boolean hasPages() {
    return !backupPages.isEmpty()
        || log.stream().anyMatch(Segment::isPage)
        || getQuarantine().segments().stream().anyMatch(Segment::isPage);
  }

  CatalogState withPageStore(PageStore store) {
    return new CatalogState(
        log,
        logEnd,
        backups,
        backupPages,
        standby,
        garbage,
        events,
        dropped,
        controls,
        conditions,
        tails,
        unverified,
        store);
  }

  /** Returns a view with other entries, which must not be committed. */
  CatalogState withEntries(List<Segment> newLog, List<Backup> newBackups) {
    return new CatalogState(
        newLog,
        logEnd,
        newBackups,
        backupPages,
        standby,
        garbage,
        events,
        dropped,
        controls,
        conditions,
        tails,
        unverified,
        pageStore);
  }

  /** Returns the standby's watermark extended over the idle log that follows it, or zero. */
  public long computeAppliedTime() {
    long time = standby.watermark();
    if (standby.phase() == StandbyState.Phase.FOLLOWING) {
      for (Segment segment : listSegments(time, Long.MAX_VALUE)) {
        if (segment.from() > time || !segment.isIdle()) {
          break;
        }
        time = segment.to();
      }
    }
    return time;
  }
}
