package dev.tallow.common.store;

import com.google.common.net.UrlEscapers;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Placement;
import dev.tallow.common.work.TaskRunner;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ownership by hash, corrected by measured load. Each member stores its load, and one of them
 * stores the {@link Placement}. Both objects are advisory. Thread-safe.
 */
public final class BalancedOwnership implements Ownership {
  public static final String DIRECTORY = "placement";

  private static final Logger LOG = LoggerFactory.getLogger(BalancedOwnership.class);
  private static final String OWNERS = DIRECTORY + "/owners";
  private static final Duration BALANCE_INTERVAL = Duration.ofSeconds(30);

  private final Ownership membership;
  private final Storage storage;
  private volatile View view = new View(List.of(), Placement.NONE, new ConcurrentHashMap<>());
  private volatile Placement placement = Placement.NONE;

  /** Jobs ask for every tenant's owner several times a second. */
  private record View(List<String> members, Placement placement, Map<String, String> ownerCache) {
    static final int MAX_KEY_COUNT = 100_000;
  }

  public BalancedOwnership(Ownership membership, Storage storage) {
    this.membership = membership;
    this.storage = storage;
  }

  /** Starts to follow the stored placement and to report the load that {@code meter} returns. */
  public void startBalancing(TaskRunner tasks, CachedValue.Loader<Placement.Load> meter) {
    Job reader =
        tasks.repeat("placement", () -> Notifications.FALLBACK_INTERVAL, this::readPlacement);
    storage.notifications().subscribe(OWNERS, topic -> reader.wake());
    tasks.repeat("load-balancing", () -> BALANCE_INTERVAL, () -> reportLoad(meter.load()));
  }

  @Override
  public String getSelf() {
    return membership.getSelf();
  }

  @Override
  public List<String> getMembers() {
    return membership.getMembers();
  }

  @Override
  public List<String> getSlowMembers() {
    return membership.getSlowMembers();
  }

  public Placement getPlacement() {
    return placement;
  }

  @Override
  public String getOwner(String key) {
    List<String> members = getMembers();
    Placement current = placement;
    View known = view;
    if (!known.members().equals(members)
        || !known.placement().equals(current)
        || known.ownerCache().size() > View.MAX_KEY_COUNT) {
      known = new View(members, current, new ConcurrentHashMap<>());
      view = known;
    }
    return known.ownerCache().computeIfAbsent(key, absent -> current.selectOwner(members, key));
  }

  /** Returns the placement that the members of {@code storage}'s site follow. */
  public static Placement readStoredPlacement(Storage storage) throws IOException {
    return findDocument(storage, OWNERS, Placement.class).orElse(Placement.NONE);
  }

  synchronized void readPlacement() throws IOException {
    Placement stored = readStoredPlacement(storage);
    if (!stored.equals(placement)) {
      // A new owner was not notified of the previous owner's commits.
      storage.notifications().invalidateAll();
      placement = stored;
    }
  }

  void reportLoad(Placement.Load load) throws IOException {
    List<String> members = getMembers();
    if (members.size() < 2) {
      return;
    }
    storage.objects().replace(formatLoadName(getSelf()), storage.documents().encode(load));
    if (!membership.owns(OWNERS)) {
      return;
    }
    Map<String, Placement.Load> loads = new TreeMap<>();
    for (String member : members) {
      findDocument(storage, formatLoadName(member), Placement.Load.class)
          .ifPresent(found -> loads.put(member, found));
    }
    readPlacement();
    Placement balanced = loads.size() == members.size() ? placement.balanceLoads(loads) : placement;
    if (!balanced.equals(placement)) {
      LOG.info("tenants placed by load: {}", balanced.owners());
      storage.objects().replace(OWNERS, storage.documents().encode(balanced));
      storage.notifications().publish(OWNERS);
    }
  }

  private static <T> Optional<T> findDocument(Storage storage, String name, Class<T> type)
      throws IOException {
    try {
      return Optional.of(storage.readDocument(name, type));
    } catch (FileNotFoundException | CorruptObjectException e) {
      return Optional.empty();
    }
  }

  private static String formatLoadName(String member) {
    return DIRECTORY + "/load-" + UrlEscapers.urlFormParameterEscaper().escape(member);
  }
}
