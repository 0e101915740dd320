package dev.tallow.remote.verify;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.SharedObjects;
import dev.tallow.remote.catalog.StoredChunks;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.verify.ParityGroups.Group;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every object of a tenant's large fulls in one of its {@link ParityGroups}, in steps of
 * bounded size. Many fulls use one base, so they would all fail with it.
 */
final class ParityKeeper {
  static final int GROUP_SIZE = 16;

  private static final Logger LOG = LoggerFactory.getLogger(ParityKeeper.class);

  private final Supplier<Settings> settings;
  private final Map<TenantId, Plan> plans = new ConcurrentHashMap<>();
  private final Map<TenantId, Coverage> coverages = new ConcurrentHashMap<>();

  /** A task returns the bytes that it has read. */
  @FunctionalInterface
  private interface Task {
    long run() throws IOException;
  }

  /** The remaining work for the stored fulls, whose ids {@code damagedById} has. */
  private record Plan(Map<String, Boolean> damagedById, long thresholdBytes, Deque<Task> tasks) {}

  /**
   * What a tenant's last plan has left.
   *
   * @param storedNames the parity directory's objects
   * @param omittedNames the objects that were unreadable, and have no parity
   * @param hasUnknownFull whether the objects of an undamaged full could not be listed
   */
  private record Coverage(
      Set<String> storedNames, Deque<String> omittedNames, boolean hasUnknownFull) {}

  ParityKeeper(Supplier<Settings> settings) {
    this.settings = settings;
  }

  boolean needsParity(Backup full) {
    return full.storedBytes() >= settings.get().get(FullSettings.DELTA_THRESHOLD);
  }

  /** Takes one step. Without work, it only lists the parity of a tenant that has large fulls. */
  void runOnce(TenantRepository catalog) throws IOException {
    List<Backup> fulls = StoredChunks.listFulls(catalog.getState());
    Map<String, Boolean> damagedById =
        fulls.stream().collect(Collectors.toMap(Backup::id, ParityKeeper::isDamaged));
    long thresholdBytes = settings.get().get(FullSettings.DELTA_THRESHOLD);
    Plan plan = plans.get(catalog.getTenant());
    if (plan == null
        || !plan.damagedById().equals(damagedById)
        || plan.thresholdBytes() != thresholdBytes
        || (plan.tasks().isEmpty()
            && fulls.stream().anyMatch(this::needsParity)
            && hasCoverageChanged(catalog))) {
      plan = new Plan(damagedById, thresholdBytes, planTasks(catalog, fulls));
      plans.put(catalog.getTenant(), plan);
    }
    long remainingBytes = settings.get().get(CatalogSettings.SCRUB_STEP_SIZE);
    while (remainingBytes > 0 && !plan.tasks().isEmpty()) {
      remainingBytes -= plan.tasks().element().run();
      plan.tasks().remove();
    }
  }

  /**
   * Whether parity was lost or deleted since the last plan, or an object that it omitted has
   * returned. Neither shows in the catalog, where a damage and its repair cancel each other.
   */
  private boolean hasCoverageChanged(TenantRepository catalog) throws IOException {
    Coverage coverage = coverages.get(catalog.getTenant());
    ParityGroups groups = new ParityGroups(catalog);
    if (coverage == null
        || coverage.hasUnknownFull()
        || !coverage.storedNames().equals(groups.listNames())) {
      return true;
    }
    // One object in each step bounds the reads, and the rotation reaches all of them.
    String omittedName = coverage.omittedNames().poll();
    if (omittedName == null) {
      return false;
    }
    coverage.omittedNames().add(omittedName);
    return groups.isReadable(omittedName);
  }

  /** Makes later steps check each parity object, and replace a damaged one. */
  void scheduleCheck(TenantRepository catalog) throws IOException {
    Plan plan = plans.get(catalog.getTenant());
    if (plan == null) {
      return;
    }
    ParityGroups groups = new ParityGroups(catalog);
    for (Group group : groups.listGroups()) {
      plan.tasks()
          .add(
              () -> {
                groups.tryRepairGroup(group);
                return group.parity().size();
              });
    }
    // The next plan replaces the groups whose list of members is corrupt.
    coverages.remove(catalog.getTenant());
  }

  private Deque<Task> planTasks(TenantRepository catalog, List<Backup> fulls) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    List<Backup> unreadableFulls = new ArrayList<>();
    for (Backup full : fulls) {
      try {
        if (needsParity(full)) {
          StoredChunks.measureObjects(catalog, full)
              .forEach((name, size) -> sizes.merge(name, size, Math::max));
        }
      } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
        LOG.warn("the objects of full {} are unknown: {}", full.id(), e.toString());
        unreadableFulls.add(full);
      }
    }
    Predicate<String> isNeeded =
        name ->
            sizes.containsKey(name)
                || unreadableFulls.stream().anyMatch(full -> SharedObjects.mayNeed(full, name));
    ParityGroups groups = new ParityGroups(catalog);
    List<Group> retained = deleteUselessGroups(groups, isNeeded, List.of());
    Map<String, Long> ungroupedSizes = new TreeMap<>(sizes);
    retained.forEach(group -> listNames(group).forEach(ungroupedSizes::remove));
    Deque<Task> tasks = new ArrayDeque<>();
    Task lastTask =
        () -> {
          recordCoverage(catalog, sizes.keySet(), unreadableFulls);
          return 0;
        };
    if (ungroupedSizes.isEmpty()) {
      tasks.add(lastTask);
      return tasks;
    }

    // A parity object is as large as its largest member, so groups are full and of similar sizes.
    List<Group> replaced =
        retained.stream().filter(group -> group.members().size() < GROUP_SIZE).toList();
    replaced.stream()
        .flatMap(group -> group.members().stream())
        .forEach(member -> ungroupedSizes.put(member.name(), (long) member.size()));
    List<String> names =
        ungroupedSizes.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList();
    Lists.partition(names, GROUP_SIZE).forEach(part -> tasks.add(() -> groups.createGroup(part)));
    tasks.add(
        () -> {
          deleteUselessGroups(groups, isNeeded, replaced);
          return 0;
        });
    tasks.add(lastTask);
    return tasks;
  }

  private void recordCoverage(
      TenantRepository catalog, Set<String> neededNames, List<Backup> unreadableFulls)
      throws IOException {
    ParityGroups groups = new ParityGroups(catalog);
    ParityGroups.Listing listing = groups.readListing();
    Set<String> omittedNames = new TreeSet<>(neededNames);
    listing.groups().forEach(group -> listNames(group).forEach(omittedNames::remove));
    if (omittedNames.isEmpty() && unreadableFulls.isEmpty()) {
      // Other groups now cover whatever these have.
      groups.deleteOtherGroups(listing.unavailableNames(), List.of());
    }
    coverages.put(
        catalog.getTenant(),
        new Coverage(
            listing.names(),
            new ArrayDeque<>(omittedNames),
            !unreadableFulls.stream().allMatch(ParityKeeper::isDamaged)));
  }

  private static boolean isDamaged(Backup full) {
    return Objects.requireNonNull(full.full()).damaged();
  }

  /**
   * Deletes the groups that have a deleted member, whose rows they would keep, and those whose
   * members are all in other groups, of {@code replaced} first. Returns the others.
   */
  private static List<Group> deleteUselessGroups(
      ParityGroups groups, Predicate<String> isNeeded, List<Group> replaced) throws IOException {
    ParityGroups.Listing listing = groups.readListing();
    List<Group> candidates = new ArrayList<>(listing.groups());
    candidates.sort(Comparator.comparing(replaced::contains));
    Set<String> groupedNames = new HashSet<>();
    List<Group> retained = new ArrayList<>();
    for (Group group : candidates) {
      List<String> names = listNames(group);
      if (isUsable(groups, names, isNeeded) && groupedNames.addAll(names)) {
        retained.add(group);
      }
    }
    groups.deleteOtherGroups(
        Sets.difference(listing.names(), listing.unavailableNames()), retained);
    return retained;
  }

  /** A member that only awaits its deletion is left to {@link ParityRelease}. */
  private static boolean isUsable(
      ParityGroups groups, List<String> names, Predicate<String> isNeeded) throws IOException {
    List<String> unneededNames = names.stream().filter(isNeeded.negate()).toList();
    return unneededNames.size() < names.size()
        && groups.catalog().getReferenceChecker().selectMissing(unneededNames).isEmpty();
  }

  private static List<String> listNames(Group group) {
    return group.members().stream().map(ParityGroups.Member::name).toList();
  }
}
