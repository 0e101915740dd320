package dev.tallow.remote.verify;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.BackupPage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Damage;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.Quarantine;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Checks the objects that a tenant's catalog refers to. Damage is recorded in the catalog, which
 * narrows the restorable windows and starts a repairing full if the newest chain is affected.
 * Damage whose objects are intact again is reverted. Damaged keys, catalog objects and parity are
 * written again.
 */
public final class Verifier {
  public static final String PIN_PREFIX = "verify-";
  private static final Duration PIN_LEASE = Duration.ofHours(24);

  private final Repository repository;
  private final InstantSource clock;

  /** How much of each object is checked. */
  public enum Depth {
    /** Its size and checksum. */
    CHECKSUM,
    /** Its checksum, and that every cell decodes. */
    DECODE
  }

  /**
   * The result for one tenant.
   *
   * @param problems one message per damaged object, including damage that was found earlier and
   *     that no newer full has made irrelevant to the recovery point
   * @param quarantined one message per object that keeps earlier damage from being reverted
   * @param windows what is restorable afterwards
   */
  public record Report(
      TenantId tenant,
      long objectCount,
      long byteCount,
      List<String> problems,
      List<String> quarantined,
      List<Window> windows) {
    /** A pass reports a missing object once for each of its runs. */
    public Report {
      problems = problems.stream().distinct().toList();
      quarantined = quarantined.stream().distinct().toList();
    }
  }

  public Verifier(Repository repository) {
    this(repository, InstantSource.system());
  }

  Verifier(Repository repository, InstantSource clock) {
    this.repository = repository;
    this.clock = clock;
  }

  public Report verify(TenantId tenant, Depth depth) throws IOException {
    TenantRepository catalog = repository.open(tenant);
    List<String> problems = new ArrayList<>(catalog.repairKeyAndCatalog());
    List<String> fullDirectories = catalog.getReferenceChecker().listFullDirectories();
    CatalogState stored = catalog.refreshLog();
    catalog
        .getReferenceChecker()
        .describeUnrecordedFulls(stored, selectOlderThanCatalog(stored, fullDirectories))
        .ifPresent(problems::add);
    if (!problems.isEmpty() && stored.backups().isEmpty() && stored.log().isEmpty()) {
      // A pin would start a new catalog where the lost one has to be put back.
      return new Report(tenant, 0, 0, problems, List.of(), List.of());
    }
    PinLease pin = new PinLease(catalog, PIN_PREFIX + UUID.randomUUID(), PIN_LEASE, clock);
    VerificationPass pass = new VerificationPass(catalog, depth, catalog::reportDamage, pin);
    VerificationPass quarantinePass = new VerificationPass(catalog, depth, null, pin);
    CatalogState pinned = pin.acquire();
    try (pin) {
      Set<String> repairedIds = quarantinePass.repairQuarantine(pinned);
      if (!pinned.getQuarantine().equals(Quarantine.EMPTY)) {
        pinned = pin.acquire();
      }
      for (Chains.Chain chain : Chains.listChains(Suspects.includeSuspectCuts(pinned))) {
        if (!repairedIds.contains(chain.anchor().id())) {
          pass.checkFull(chain.anchor());
        }
        for (Backup tableFull : pinned.listTableFulls(chain.anchor().id())) {
          pass.checkFull(tableFull);
        }
      }
      pass.checkSegments(pinned.log());
      pass.checkSegments(pinned.getQuarantine().listUnsentSegments());
      for (BackupPage page : pinned.backupPages()) {
        pass.checkPage(page.copies());
      }
      problems.addAll(new ParityGroups(catalog).repairGroups());
    }
    CatalogState state = catalog.refresh();
    if (pass.getProblems().isEmpty()
        && Chains.findNewestWindow(state)
            .filter(window -> window.to() == state.logEnd())
            .isEmpty()) {
      pass.getProblems().addAll(listUnrepairedDamage(state));
    }
    return new Report(
        tenant,
        pass.getObjectCount() + quarantinePass.getObjectCount(),
        pass.getByteCount() + quarantinePass.getByteCount(),
        concatenateLists(problems, pass.getProblems()),
        quarantinePass.getProblems(),
        Chains.listWindows(state));
  }

  /** An interrupted copy leaves newer fulls without a record. Ids sort by their start times. */
  private static List<String> selectOlderThanCatalog(CatalogState state, List<String> directories) {
    List<String> recorded =
        state.backups().stream()
            .filter(Backup::isFull)
            .map(full -> RepositoryLayout.FULLS + "/" + full.id())
            .toList();
    return directories.stream()
        .filter(directory -> recorded.stream().allMatch(other -> directory.compareTo(other) < 0))
        .toList();
  }

  /**
   * As {@link #verify}. A promoted copy's report includes its origin, from which a restore by name
   * reads the cuts up to the sync point.
   */
  public Report verifyWithOrigin(TenantId tenant, Depth depth) throws IOException {
    Report report = verify(tenant, depth);
    Failover failover = repository.findControls(tenant).failover();
    if (failover == null
        || failover.origin().equals(tenant)
        || !repository.listTenants().contains(failover.origin())) {
      return report;
    }
    Report origin = verify(failover.origin(), depth);
    List<Window> originWindows =
        origin.windows().stream()
            .filter(window -> window.from() <= failover.syncPoint())
            .map(window -> new Window(window.from(), Math.min(window.to(), failover.syncPoint())))
            .toList();
    return new Report(
        tenant,
        origin.objectCount() + report.objectCount(),
        origin.byteCount() + report.byteCount(),
        concatenateLists(origin.problems(), report.problems()),
        concatenateLists(origin.quarantined(), report.quarantined()),
        concatenateLists(originWindows, report.windows()));
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Finds and records the damage behind a failed read of {@code segments}. */
  public void verifySegments(TenantId tenant, List<Segment> segments) throws IOException {
    TenantRepository catalog = repository.open(tenant);
    new VerificationPass(catalog, Depth.DECODE, catalog::reportDamage).checkSegments(segments);
  }

  private static List<String> listUnrepairedDamage(CatalogState state) {
    long newestAnchorTime =
        Chains.listChains(state).stream()
            .flatMap(
                chain ->
                    Stream.concat(
                        Stream.of(chain.anchor()),
                        state.listTableFulls(chain.anchor().id()).stream()))
            .mapToLong(full -> Objects.requireNonNullElse(full.completed(), 0L))
            .max()
            .orElse(0);
    return state.events().stream()
        .filter(event -> Damage.isReportedBy(event) && event.time() >= newestAnchorTime)
        .map(Event::message)
        .toList();
  }
}
