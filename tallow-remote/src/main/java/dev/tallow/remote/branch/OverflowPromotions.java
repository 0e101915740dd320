package dev.tallow.remote.branch;

import com.google.common.base.Throwables;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Divergences;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.primary.OverflowTerms;
import dev.tallow.remote.primary.TermChanges;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The promotions that a full repository cannot commit. Each continues the standby's state in an
 * {@link OverflowCatalog}, whose result is committed to the repository once that has space.
 *
 * <p>A log is named after the state that it continues, so any progress in the repository ends it.
 * The repository is then older than the standby, which the applier detects. Thread-safe.
 */
public final class OverflowPromotions {
  /** Published when a log is created. */
  public static final String TOPIC = "overflow-promotions";

  private static final String DIRECTORY = "promotions";

  /**
   * File systems and object stores have no common exception type for this. HDFS reports full disks
   * as a block that none of its running DataNodes can take.
   */
  private static final Pattern LACK_OF_SPACE =
      Pattern.compile(
          "(?i)quota|no space left|storage ?full|status code: 507|could only be written to .* There are [1-9]");

  private final Repository repository;
  private final @Nullable Storage overflow;
  private final Set<String> storedNames = ConcurrentHashMap.newKeySet();
  private final Map<String, OpenLog> logsByName = new ConcurrentHashMap<>();

  private record OpenLog(OverflowCatalog catalog, TenantCatalog view) {}

  /** Commits the request for a promotion. */
  @FunctionalInterface
  public interface Request {
    void commitTo(TenantCatalog catalog) throws IOException;
  }

  public OverflowPromotions(Repository repository, @Nullable Storage overflow) {
    this.repository = repository;
    this.overflow = overflow;
  }

  /** Returns the catalog that has the standby's state. It is the same object while that holds. */
  public TenantCatalog openCatalog(TenantId tenant) throws IOException {
    return findLog(tenant).map(OpenLog::view).orElse(repository.open(tenant));
  }

  private Optional<OpenLog> findLog(TenantId tenant) throws IOException {
    if (overflow == null || storedNames.isEmpty()) {
      return Optional.empty();
    }
    CatalogState base = repository.open(tenant).getRecent();
    if (!storedNames.contains(formatName(tenant, base))) {
      return Optional.empty();
    }
    OpenLog log = openLog(overflow, tenant, base);
    CatalogState state = log.catalog().log().getRecent().state();
    return state.standby().promotionRequested() || state.controls().primary() != null
        ? Optional.of(log)
        : Optional.empty();
  }

  private OpenLog openLog(Storage storage, TenantId tenant, CatalogState base) {
    return logsByName.computeIfAbsent(
        formatName(tenant, base),
        name -> {
          var catalog =
              new OverflowCatalog(
                  repository.open(tenant),
                  base.standby(),
                  base.controls().primary(),
                  storage.logs().open(DIRECTORY + "/" + name, CatalogMachine.INSTANCE),
                  repository.open(tenant).getClock());
          return new OpenLog(catalog, catalog.createView());
        });
  }

  private static String formatName(TenantId tenant, CatalogState base) {
    String position = OverflowCatalog.formatPosition(base.standby(), base.controls().primary());
    return UUID.nameUUIDFromBytes((tenant + ":" + position).getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  /** Also moves a running promotion to an overflow log, if the repository has filled since. */
  public void requestPromotion(TenantId tenant, Request request) throws IOException {
    Optional<OpenLog> log = findLog(tenant);
    if (log.isPresent()) {
      commitToOverflow(request, log.get());
      return;
    }
    TenantRepository stored = repository.open(tenant);
    try {
      CatalogState previous = stored.refresh();
      request.commitTo(stored);
      if (previous.controls().findPendingSwitchover().isPresent()
          || (previous.standby().promotionRequested() && !previous.standby().isFinal())) {
        // The repeated request has committed nothing, so it cannot show a lack of space.
        stored.commit(
            update -> update.add(new CatalogChange.SetStandby(update.getState().standby())));
      }
    } catch (IOException e) {
      requireLackOfSpace(e);
      CatalogState base = stored.refresh();
      if (overflow == null || base.standby().isFinal()) {
        throw e;
      }
      commitToOverflow(request, openLog(overflow, tenant, base));
      storedNames.add(formatName(tenant, base));
      stored.getStorage().notifications().publish(TOPIC);
    }
  }

  /** No log reaches a full repository, so the promotion does not try a switchover first. */
  private static void commitToOverflow(Request request, OpenLog log) throws IOException {
    request.commitTo(log.view());
    if (log.catalog().baseRecord() != null) {
      log.view()
          .commit(
              update ->
                  TermChanges.updateSwitchover(
                      update, pending -> pending.withForcedDeadline(update.getTime() - 1)));
    }
  }

  /** Throws {@link RefusedException} while the repository lacks the tenant's present roles. */
  public void requireNoOverflow(TenantId tenant) throws IOException {
    if (findLog(tenant).isPresent()) {
      throw new RefusedException(
          "the promotion of tenant %s has not ended, or a full repository has not recorded it; free space in the repository, and repeat"
              .formatted(tenant.name()));
    }
  }

  /** Throws {@code failure}, unless it reports that the repository is full. */
  public static void requireLackOfSpace(IOException failure) throws IOException {
    if (Throwables.getCausalChain(failure).stream()
        .noneMatch(cause -> LACK_OF_SPACE.matcher(cause.toString()).find())) {
      throw failure;
    }
  }

  /**
   * Finds other servers' logs, commits the finished ones if there is space, and deletes ended ones.
   */
  public void synchronizeLogs() throws IOException {
    if (overflow == null) {
      return;
    }
    overflow.objects().list(DIRECTORY).stream()
        .map(ObjectStore.Entry::name)
        .forEach(storedNames::add);
    Set<String> endedNames = new HashSet<>(storedNames);
    if (endedNames.isEmpty()) {
      return;
    }
    AtomicBoolean hasSpace = new AtomicBoolean(true);
    // A tenant that fails may own any of the logs, so its failure precedes the deletions.
    TenantLoops.runEach(
        repository.refreshTenants(),
        tenant -> {
          hasSpace.set(hasSpace.get() && tryCommitResult(tenant));
          // A log's name includes the standby's steps that only the tenant's tails record.
          endedNames.remove(formatName(tenant, repository.open(tenant).refresh()));
        });
    for (String name : endedNames) {
      overflow.objects().delete(DIRECTORY + "/" + name);
      storedNames.remove(name);
      logsByName.remove(name);
    }
  }

  /** Returns false if the repository is still full. */
  private boolean tryCommitResult(TenantId tenant) throws IOException {
    OverflowCatalog catalog = findLog(tenant).map(OpenLog::catalog).orElse(null);
    if (catalog == null) {
      return true;
    }
    CatalogState result = catalog.log().refresh().state();
    try {
      repository
          .open(tenant)
          .commit(
              update -> {
                if (hasEnded(result) && catalog.continuesState(update.getState())) {
                  addResult(update, result);
                }
              });
      return true;
    } catch (IOException e) {
      requireLackOfSpace(e);
      return false;
    }
  }

  private static boolean hasEnded(CatalogState result) {
    return result.controls().primary() == null
        ? result.standby().isFinal()
        : result.controls().findPendingSwitchover().isEmpty();
  }

  private static void addResult(CatalogUpdate update, CatalogState result) {
    result.events().forEach(event -> update.add(new CatalogChange.AddEvent(event)));
    if (result.controls().primary() == null) {
      update.add(new CatalogChange.SetStandby(result.standby()));
      Divergences.openDivergence(update);
    } else {
      OverflowTerms.addResult(update, result);
    }
  }
}
