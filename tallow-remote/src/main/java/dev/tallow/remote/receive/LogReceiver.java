package dev.tallow.remote.receive;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.RateMeter;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Task;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.catalog.UnsentLog;
import dev.tallow.remote.catalog.UnsentLogs;
import dev.tallow.remote.primary.Switchovers;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the log that agents send. It can only extend a tenant's log, and only with parts that it
 * stored itself under new names, so an agent's credentials cannot change or expose what the
 * repository holds. Thread-safe.
 */
public final class LogReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(LogReceiver.class);
  private static final int MAX_STAGED_PART_COUNT = 200_000;

  /** A segment far in the future would hide all log before its end. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofDays(1);

  /** Above the seal interval of the agents that send heartbeats. */
  private static final Duration MIN_HEARTBEAT_RANGE = Duration.ofSeconds(20);

  private static final Gap REPEATED_DROP =
      new Gap(
          Gap.Cause.CAPTURE_LOSS,
          "the spool was replaced by a copy from before the namespace was created again");

  /** The tenants whose idle range was refused, while their catalogs are read. */
  private final Set<TenantId> checkedTenants = ConcurrentHashMap.newKeySet();

  private final Map<String, RateMeter> receiveRates = new HashMap<>();
  private final Site site;
  private final Repository catalog;
  private final FrameReceiver frames;
  private final InstantSource clock;
  private final Executor storageExecutor;

  /** Parts that await their segment. An agent sends a forgotten part again. */
  private final Map<PartKey, ObjectRef> stagedParts =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_STAGED_PART_COUNT)
          .<PartKey, ObjectRef>build()
          .asMap();

  private record PartKey(TenantId tenant, long size, long checksum) {
    PartKey(TenantId tenant, ObjectRef part) {
      this(tenant, part.size(), part.checksum());
    }
  }

  /** Creates the receiver of a single server, whose requests commit their frames by themselves. */
  public LogReceiver(Repository catalog, InstantSource clock, Executor storageExecutor) {
    this(
        Site.SOURCE,
        catalog,
        new FrameReceiver(catalog, "server", namespace -> true, clock, storageExecutor),
        clock,
        storageExecutor);
  }

  /**
   * @param site whose log this receives
   * @param storageExecutor runs the independent storage operations of one request
   */
  public LogReceiver(
      Site site,
      Repository catalog,
      FrameReceiver frames,
      InstantSource clock,
      Executor storageExecutor) {
    this.site = site;
    this.frames = frames;
    this.catalog = catalog;
    this.clock = clock;
    this.storageExecutor = storageExecutor;
  }

  public Shipment.Receipt receiveShipment(Shipment shipment, byte[] payload) throws IOException {
    if (shipment.isConfirmedDrop()) {
      appendLostDrop(shipment.tenant(), shipment.segments().get(0));
      return new Shipment.Receipt(shipment.releasedTo(), false, true);
    }
    if (catalog.isErased(shipment.tenant())) {
      for (Segment segment : shipment.segments()) {
        // A first drop precedes the ids of all successors.
        if (segment.dropsNamespace()) {
          Segment gap = Segment.ofGap(segment.from(), segment.to(), REPEATED_DROP);
          appendToSuccessors(shipment.tenant(), gap, segment.to());
        }
      }
      // The receipt lets the agent delete its copy.
      return new Shipment.Receipt(
          shipment.segments().stream().mapToLong(Segment::to).max().orElse(0), false, true);
    }
    TenantRepository tenant = catalog.open(shipment.tenant());
    if (!tenant.getCachedPrimary().acceptsLog(site)
        && !tenant.refreshLog().controls().getPrimary().acceptsLog(site)
        && UnsentLogs.findOpen(tenant.getCommittedState(), site).isEmpty()) {
      return skipShipment(tenant, shipment);
    }
    storeParts(tenant, shipment, payload);
    recordBytes(
        shipment.tenant(), shipment.uploads().stream().mapToLong(ObjectRef::rawBytes).sum());
    if (shipment.segments().isEmpty()) {
      return new Shipment.Receipt(0, false);
    }
    requirePlausibleTime(shipment.tenant(), shipment.releasedTo());
    long knownLogEnd = computeStoredEnd(tenant.getState());
    List<Segment> segments = new ArrayList<>();
    boolean partsMissing = false;
    for (Segment segment : shipment.segments()) {
      requirePlausibleTime(shipment.tenant(), segment.to());
      // Each stored part is handed out once, so no two segments share one.
      List<ObjectRef> parts =
          segment.parts().stream()
              .map(part -> stagedParts.remove(new PartKey(shipment.tenant(), part)))
              .filter(Objects::nonNull)
              .toList();
      if (parts.size() == segment.parts().size()) {
        segments.add(segment.withParts(parts));
      } else if (segment.to() > knownLogEnd || !segment.listMasterStarts().isEmpty()) {
        partsMissing = true;
        break;
      }
    }
    long logEnd = tenant.appendSegments(site, segments, shipment.releasedTo());
    CatalogState committed = tenant.getCommittedState();
    if (!committed.controls().getPrimary().acceptsLog(site)) {
      // The primary's log must not confirm a range that only a deposed site has.
      return new Shipment.Receipt(computeStoredEnd(committed), partsMissing);
    }
    boolean dropped = tenant.getState().dropped();
    if (dropped) {
      // An older copy of the spool ends the tenant a second time: with a gap and a later drop.
      for (Segment segment : segments) {
        if (segment.dropsNamespace() && segment.to() > logEnd) {
          appendToSuccessors(
              shipment.tenant(),
              Segment.ofGap(logEnd, segment.to(), REPEATED_DROP),
              Long.MAX_VALUE);
        }
      }
      logEnd =
          segments.stream()
              .takeWhile(segment -> segment.gap() != null || segment.dropsNamespace())
              .mapToLong(Segment::to)
              .reduce(logEnd, Math::max);
    }
    return new Shipment.Receipt(logEnd, partsMissing, dropped);
  }

  private long computeStoredEnd(CatalogState state) {
    return UnsentLogs.findOpen(state, site).map(UnsentLog::computeEnd).orElse(state.logEnd());
  }

  /**
   * Confirms the range that the primary's log covers, and stores nothing. The site keeps the rest,
   * which may belong to a term that is about to begin.
   */
  private Shipment.Receipt skipShipment(TenantCatalog tenant, Shipment shipment)
      throws IOException {
    for (Segment segment : shipment.segments()) {
      Switchovers.recordTargetLog(tenant, site, segment);
    }
    return new Shipment.Receipt(
        shipment.segments().isEmpty() ? 0 : computeStoredEnd(tenant.getRecent()), false);
  }

  /**
   * Ends the log of {@code id} with a gap and {@code drop}, if the repository has it without one.
   */
  private void appendLostDrop(TenantId id, Segment drop) throws IOException {
    requirePlausibleTime(id, drop.to());
    if (catalog.listTenants().contains(id) && !catalog.open(id).refresh().dropped()) {
      catalog.open(id).appendSegments(site, List.of(drop.withParts(List.of())), drop.from());
    }
  }

  /**
   * Appends {@code gap} to the logs of the namespace's ids after {@code tenant} and below {@code
   * incarnationLimit}.
   */
  private void appendToSuccessors(TenantId tenant, Segment gap, long incarnationLimit)
      throws IOException {
    for (TenantId other : catalog.listTenants()) {
      if (other.name().equals(tenant.name())
          && other.compareTo(tenant) > 0
          && other.incarnation() < incarnationLimit
          && catalog.open(other).getState().controls().failover() == null) {
        catalog.open(other).appendSegments(site, List.of(gap), 0);
      }
    }
  }

  /** See {@link FrameReceiver#receiveFrames}. */
  public CompletableFuture<Map<TenantId, FrameReceipt>> receiveFrames(
      Map<TenantId, LogFrame> batch) {
    batch.forEach((tenant, frame) -> recordBytes(tenant, frame.getRawBytes()));
    try {
      return frames.receiveFrames(site, batch);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void recordBytes(TenantId tenant, long rawBytes) {
    synchronized (receiveRates) {
      receiveRates
          .computeIfAbsent(tenant.name(), name -> new RateMeter(Duration.ofMinutes(1)))
          .add(rawBytes, clock.millis());
    }
  }

  /** Returns the raw bytes per second that this process has recently received, by namespace. */
  public Map<String, Long> measureReceiveRates() {
    synchronized (receiveRates) {
      return new TreeMap<>(
          Maps.transformValues(receiveRates, rate -> rate.getBytesPerSecond(clock.millis())));
    }
  }

  private void storeParts(TenantCatalog tenant, Shipment shipment, byte[] payload)
      throws IOException {
    List<ObjectRef> parts = shipment.uploads();
    if (shipment.getUploadBytes() != payload.length) {
      throw new CorruptObjectException(
          "shipment of " + tenant.getTenant(),
          "its parts' sizes do not add up to the payload's " + payload.length + " bytes");
    }
    List<Task> tasks = new ArrayList<>();
    int offset = 0;
    for (ObjectRef part : parts) {
      int end = offset + (int) part.size();
      byte[] content = parts.size() == 1 ? payload : Arrays.copyOfRange(payload, offset, end);
      PartKey key = new PartKey(tenant.getTenant(), part);
      tasks.add(() -> stagedParts.put(key, tenant.storePart(part, content)));
      offset = end;
    }
    runAll(tasks);
  }

  /**
   * Records the idle ranges of tenants whose queues are empty, as idle frames. A tenant whose log
   * is empty, or ends before its range, gets a commit instead: the first registers it, and the
   * second reports the log that the repository lost.
   */
  public CompletableFuture<?> receiveIdleRanges(Map<TenantId, Segment> ranges) throws IOException {
    Map<TenantId, LogFrame> idleFrames = new TreeMap<>();
    ranges.forEach(
        (tenant, idle) -> {
          requirePlausibleTime(tenant, idle.to());
          idleFrames.put(tenant, LogFrame.encode(0, idle, List.of()));
        });
    return frames
        .receiveFrames(site, idleFrames)
        .thenAccept(
            receipts ->
                ranges.forEach(
                    (tenant, idle) -> {
                      if (isRefusal(receipts.get(tenant)) && checkedTenants.add(tenant)) {
                        storageExecutor.execute(() -> connectIdleRange(tenant, idle));
                      }
                    }));
  }

  /**
   * As {@link #receiveIdleRanges}, for an agent that ships only segments. Each segment of a writing
   * tenant would detach the tail that the short idle range before it has attached.
   */
  public CompletableFuture<?> receiveHeartbeat(Map<TenantId, Segment> ranges) throws IOException {
    return receiveIdleRanges(
        Maps.filterValues(
            ranges, idle -> idle.to() - idle.from() >= MIN_HEARTBEAT_RANGE.toMillis()));
  }

  private static boolean isRefusal(@Nullable FrameReceipt receipt) {
    return receipt != null
        && (receipt.status() == FrameReceipt.Status.DETACHED
            || receipt.status() == FrameReceipt.Status.WRONG_TERM
            || receipt.status() == FrameReceipt.Status.DISCONTIGUOUS);
  }

  private void connectIdleRange(TenantId id, Segment idle) {
    try {
      if (catalog.isErased(id)) {
        return;
      }
      if (!catalog.open(id).getRecent().controls().getPrimary().acceptsLog(site)) {
        Switchovers.recordTargetLog(catalog.open(id), site, idle);
      } else if (catalog.open(id).refresh().logEnd() < Math.max(1, idle.from())) {
        catalog.open(id).appendSegments(site, List.of(idle), idle.from());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot check the log of idle tenant {}: {}", id, e.toString());
    } finally {
      checkedTenants.remove(id);
    }
  }

  static boolean isPlausibleTime(long time, long now) {
    return time <= now + MAX_CLOCK_LEAD.toMillis();
  }

  private void requirePlausibleTime(TenantId tenant, long time) {
    if (!isPlausibleTime(time, clock.millis())) {
      throw new RefusedException(
          "log of tenant %s ends at %s, more than a day after the remote site's time %s; correct the clocks"
              .formatted(tenant, Instant.ofEpochMilli(time), clock.instant()));
    }
  }

  private void runAll(List<Task> tasks) throws IOException {
    List<CompletableFuture<Void>> results =
        tasks.stream().map(task -> IoFutures.run(task, storageExecutor)).toList();
    try {
      CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e.getCause());
    }
  }
}
