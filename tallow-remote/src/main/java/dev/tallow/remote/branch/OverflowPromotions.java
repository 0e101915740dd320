package dev.tallow.remote.branch;

import com.google.common.base.Throwables;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Divergences;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.catalog.TenantRepository;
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
    StandbyState base = repository.open(tenant).getRecent().standby();
    if (!storedNames.contains(formatName(tenant, base))) {
      return Optional.empty();
    }
    OpenLog log = openLog(overflow, tenant, base);
    return log.catalog().log().getRecent().state().standby().promotionRequested()
        ? Optional.of(log)
        : Optional.empty();
  }

  private OpenLog openLog(Storage storage, TenantId tenant, StandbyState base) {
    return logsByName.computeIfAbsent(
        formatName(tenant, base),
        name -> {
          var catalog =
              new OverflowCatalog(
                  repository.open(tenant),
                  base,
                  storage.logs().open(DIRECTORY + "/" + name, CatalogMachine.INSTANCE));
          return new OpenLog(catalog, catalog.createView());
        });
  }

  private static String formatName(TenantId tenant, StandbyState base) {
    return UUID.nameUUIDFromBytes(
            (tenant + ":" + OverflowCatalog.formatPosition(base)).getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  /** Also moves a running promotion to an overflow log, if the repository has filled since. */
  public void requestPromotion(TenantId tenant, Request request) throws IOException {
    Optional<OpenLog> log = findLog(tenant);
    if (log.isPresent()) {
      request.commitTo(log.get().view());
      return;
    }
    TenantRepository stored = repository.open(tenant);
    try {
      StandbyState previous = stored.refresh().standby();
      request.commitTo(stored);
      if (previous.promotionRequested() && !previous.isFinal()) {
        // The repeated request has committed nothing, so it cannot show a lack of space.
        stored.commit(
            update -> update.add(new CatalogChange.SetStandby(update.getState().standby())));
      }
    } catch (IOException e) {
      requireLackOfSpace(e);
      StandbyState base = stored.refresh().standby();
      if (overflow == null || base.isFinal()) {
        throw e;
      }
      request.commitTo(openLog(overflow, tenant, base).view());
      storedNames.add(formatName(tenant, base));
      stored.getStorage().notifications().publish(TOPIC);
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
          endedNames.remove(formatName(tenant, repository.open(tenant).refresh().standby()));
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
                if (result.standby().isFinal()
                    && catalog.continuesState(update.getState().standby())) {
                  update.add(new CatalogChange.SetStandby(result.standby()));
                  Divergences.openDivergence(update);
                  result.events().forEach(event -> update.add(new CatalogChange.AddEvent(event)));
                }
              });
      return true;
    } catch (IOException e) {
      requireLackOfSpace(e);
      return false;
    }
  }
}
