package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.PageSummary;
import dev.tallow.common.model.Segment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Moves the entries of pages back into a catalog's state. A decision does that before it changes
 * one of them, so no transition has a second form for pages. {@link Pager} moves them out again.
 */
public final class Pages {
  private Pages() {}

  /** Replaces the log's entry {@code page} by its segments. */
  static void inlineSegments(CatalogUpdate update, Segment page) {
    List<Segment> segments = update.getState().getPageStore().readPage(page.parts()).segments();
    update.add(new CatalogChange.ReplaceLog(page.from(), page.to(), segments));
    update.condemn(listNames(page.parts()));
  }

  /** Inlines every page of incrementals of {@code anchor}. */
  public static void inlineChain(CatalogUpdate update, String anchor) {
    for (BackupPage page : update.getState().backupPages()) {
      if (page.anchor().equals(anchor)) {
        inlineBackups(update, page);
      }
    }
  }

  /** A lost page loses only the ids of its incrementals, since the chain restores their cuts. */
  public static void inlineBackups(CatalogUpdate update, BackupPage page) {
    Optional<List<Backup>> backups =
        update.getState().getPageStore().findPage(page.copies()).map(PageStore.Page::backups);
    update.add(new CatalogChange.InlineBackups(page, backups.orElse(List.of())));
    update.condemn(listNames(page.copies()));
    if (backups.isEmpty()) {
      update.addEvent(
          Event.Type.CORRUPTION,
          "the records of %d incrementals from %s to %s are lost, because every copy of the catalog page %s is damaged; restore their cuts with --time"
              .formatted(
                  page.backupCount(),
                  Instant.ofEpochMilli(page.firstCut()),
                  Instant.ofEpochMilli(page.lastCut()),
                  page.copies().get(0).name()));
    }
  }

  /**
   * Inlines the page that refers to the damaged object {@code name}, or of which it is a copy. A
   * page of the log without an intact copy stays, and is itself the damaged segment.
   */
  static void inlineDamaged(CatalogUpdate update, String name) {
    CatalogState state = update.getState();
    for (BackupPage page : state.backupPages()) {
      if (listNames(page.copies()).contains(name)) {
        inlineBackups(update, page);
      }
    }
    long time = RepositoryLayout.parseCreationTime(name);
    for (Segment segment : state.log()) {
      PageSummary summary = segment.page();
      boolean isCopy = summary != null && listNames(segment.parts()).contains(name);
      if (isCopy || (summary != null && summary.mayHavePart(time))) {
        Predicate<PageStore.Page> isAffected =
            page -> isCopy || CatalogUpdate.listPartNames(page.segments()).contains(name);
        if (state.getPageStore().findPage(segment.parts()).filter(isAffected).isPresent()) {
          inlineSegments(update, segment);
        }
      }
    }
  }

  /**
   * Returns those of {@code names} to which {@code state} does not refer as a log part or a page. A
   * lost page may be put back, so it keeps every part of its range of creation times.
   */
  public static Set<String> selectUnreferenced(CatalogState state, Set<String> names) {
    List<Segment> segments = new ArrayList<>(state.log());
    segments.addAll(state.getQuarantine().segments());
    segments.addAll(state.getQuarantine().listUnsentSegments());
    Set<String> remaining = new TreeSet<>(names);
    CatalogUpdate.listPartNames(segments).forEach(remaining::remove);
    state.backupPages().forEach(page -> listNames(page.copies()).forEach(remaining::remove));
    TreeSet<Long> times = new TreeSet<>();
    remaining.forEach(name -> times.add(RepositoryLayout.parseCreationTime(name)));
    for (Segment segment : segments) {
      PageSummary summary = segment.page();
      Long time = summary == null ? null : times.ceiling(summary.firstPartTime());
      if (summary != null && time != null && summary.mayHavePart(time)) {
        List<Segment> paged = state.getPageStore().scanSegments(segment);
        if (paged.isEmpty()) {
          remaining.removeIf(name -> summary.mayHavePart(RepositoryLayout.parseCreationTime(name)));
        }
        CatalogUpdate.listPartNames(paged).forEach(remaining::remove);
      }
    }
    return remaining;
  }

  private static List<String> listNames(List<ObjectRef> copies) {
    return copies.stream().map(ObjectRef::name).toList();
  }
}
