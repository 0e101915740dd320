package dev.tallow.tests.commands;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.primary.Site;
import dev.tallow.tests.commands.CommandOutput.LossBound;
import dev.tallow.tests.commands.CommandTarget.Outcome;
import dev.tallow.tests.commands.CommandTarget.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Compares one tenant's writes with what the commands have printed. */
final class WriteChecks {
  /** Covers the uncertainty of a cut. */
  private static final long CUT_MARGIN_MILLIS = 500;

  private final CommandTarget target;

  /** The times at which the output says that a site accepts no write. */
  private final Map<Site, RangeSet<Long>> fencedTimes = new EnumMap<>(Site.class);

  /** The commands after which a site may be writable beside the primary, until it refuses once. */
  private final List<Deposition> depositions = new ArrayList<>();

  /** The writes that a printed bound has covered. */
  private final Set<Integer> lostIds = new HashSet<>();

  /** What the last change of primary has lost, which each repeated bound must cover too. */
  private final Set<Write> lastLostWrites = new HashSet<>();

  private Deposition lastDeposition;
  private LossBound lastBound;
  private long lastBoundTime;

  private record Deposition(Site site, long startTime, long endTime) {}

  WriteChecks(CommandTarget target) {
    this.target = target;
    for (Site site : Site.values()) {
      fencedTimes.put(site, TreeRangeSet.create());
    }
    recordFence(Site.REMOTE);
  }

  static void require(boolean condition, String invariant, Object details) {
    if (!condition) {
      throw new AssertionError(invariant + " is violated: " + details);
    }
  }

  void recordFence(Site site) {
    fencedTimes.get(site).add(Range.atLeast(target.getTime()));
  }

  /** A command that can make {@code site} primary starts now. */
  void recordRequest(Site site) {
    fencedTimes.get(site).remove(Range.atLeast(target.getTime()));
  }

  /** The primary may have changed, so the next bound need not be that of the last change. */
  void forgetLastChange() {
    lastLostWrites.clear();
    lastDeposition = null;
    lastBound = null;
  }

  /** The command that began at {@code startTime} has left {@code site} writable, or may have. */
  void recordDeposition(Site site, long startTime) {
    depositions.add(new Deposition(site, startTime, target.getTime()));
  }

  void checkFences() {
    requireNone(
        listAcknowledged(write -> fencedTimes.get(write.site()).contains(write.startTime())),
        "FencedSiteRefusesWrites",
        "");
  }

  /** Checks the {@code primary} that a command has just reported. */
  void checkBound(Site primary, LossBound bound) throws IOException {
    long startTime = target.getTime();
    require(
        lastBound == null
            || target.hasFaultSince(lastBoundTime)
            || bound.fromTime() >= lastBound.fromTime(),
        "BoundStays",
        lastBound + ", then " + bound);
    lastBound = bound;
    lastBoundTime = startTime;
    Predicate<Write> isCovered = write -> write.site() != primary && isCovered(bound, write);
    List<Write> missing = listMissing(primary);
    lastLostWrites.addAll(missing);
    if (lastDeposition != null) {
      lastLostWrites.addAll(listWrites(lastDeposition));
    }
    requireNone(
        lastLostWrites.stream().filter(isCovered.negate()).toList(), "LossIsWithinBound", bound);
    missing.forEach(write -> lostIds.add(write.id()));
    if (!bound.isDrained() && lastDeposition == null) {
      recordDeposition(primary.getOther(), startTime);
      lastDeposition = depositions.get(depositions.size() - 1);
    }
  }

  /** Accepts the loss of a promotion to {@code promoted} whose bound the operator never saw. */
  void excuseLoss(Site promoted, long startTime) {
    listAcknowledged(write -> write.site() != promoted).forEach(write -> lostIds.add(write.id()));
    recordDeposition(promoted.getOther(), startTime);
    forgetLastChange();
  }

  /** Requires the writes up to {@code time} at {@code site}, which is not yet the only primary. */
  void checkCopy(Site site, long time) throws IOException {
    requireNone(
        listMissing(site).stream().filter(write -> write.endTime() < time).toList(),
        "CopyHasWrites",
        site);
  }

  private static boolean isCovered(LossBound bound, Write write) {
    return write.endTime() >= bound.fromTime() - CUT_MARGIN_MILLIS
        && write.startTime() - CUT_MARGIN_MILLIS <= bound.toTime();
  }

  void checkRestore(long time, Set<Integer> rows) {
    requireNone(
        listRequired().stream()
            .filter(write -> write.endTime() < time - CUT_MARGIN_MILLIS)
            .filter(write -> !rows.contains(write.id()))
            .toList(),
        "RestoreHasEarlierWrites",
        time);
    requireNone(
        target.listWrites().stream()
            .filter(
                write ->
                    write.startTime() > time + CUT_MARGIN_MILLIS
                        || write.outcome() == Outcome.REFUSED)
            .filter(write -> rows.contains(write.id()))
            .toList(),
        "RestoreLacksLaterWrites",
        time);
  }

  /** Lists the sites that have acknowledged a write that began after {@code time}. */
  List<Site> listWritableSites(long time) {
    return listAcknowledged(write -> write.startTime() > time).stream()
        .map(Write::site)
        .distinct()
        .toList();
  }

  /** Whether {@code site} has refused a write that began after {@code time}. */
  boolean hasRefused(Site site, long time) {
    return findRefusalTime(site, time) != Long.MAX_VALUE;
  }

  private long findRefusalTime(Site site, long time) {
    return target.listWrites().stream()
        .filter(write -> write.site() == site && write.outcome() == Outcome.REFUSED)
        .mapToLong(Write::startTime)
        .filter(startTime -> startTime > time)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private List<Write> listMissing(Site site) throws IOException {
    List<Write> required = listRequired();
    Set<Integer> rows = target.scanRows(site);
    return required.stream().filter(write -> !rows.contains(write.id())).toList();
  }

  private List<Write> listRequired() {
    Set<Write> deposedWrites = new HashSet<>();
    depositions.forEach(deposition -> deposedWrites.addAll(listWrites(deposition)));
    return listAcknowledged(
        write -> !lostIds.contains(write.id()) && !deposedWrites.contains(write));
  }

  private List<Write> listWrites(Deposition deposition) {
    long fenceTime = findRefusalTime(deposition.site(), deposition.endTime());
    return listAcknowledged(
        write ->
            write.site() == deposition.site()
                && write.endTime() >= deposition.startTime()
                && write.startTime() < fenceTime);
  }

  private List<Write> listAcknowledged(Predicate<Write> filter) {
    return target.listWrites().stream()
        .filter(write -> write.outcome() == Outcome.ACKNOWLEDGED)
        .filter(filter)
        .toList();
  }

  private static void requireNone(List<Write> writes, String invariant, Object context) {
    require(
        writes.isEmpty(),
        invariant,
        "%s; %d writes, among them %s"
            .formatted(context, writes.size(), writes.stream().limit(2).toList()));
  }
}
