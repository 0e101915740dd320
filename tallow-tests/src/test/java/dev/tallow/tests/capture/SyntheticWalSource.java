package dev.tallow.tests.capture;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * WALs of tenants on unevenly busy servers, computed from the clock. Every entry has one cell that
 * compresses to about half.
 */
final class SyntheticWalSource implements WalSource {
  static final int ENTRY_BYTES = 1024;
  private static final int VALUE_BYTES = ENTRY_BYTES - 38;
  private static final int SLOW_FACTOR = 5;
  private static final String STREAM = "wal";
  private static final byte[] COLUMN = {'d'};
  private static final byte[] VALUES = generateValues();

  private final Map<String, Server> servers = new TreeMap<>();
  private final Set<String> tenants = new TreeSet<>();

  private volatile long startTime;
  private volatile long slowMillis;
  private final InstantSource clock;
  private final NetworkModel network;
  private volatile long endTime = Long.MAX_VALUE;
  private volatile Consumer<String> readListener = server -> {};
  private volatile Set<String> heldTenants = Set.of();
  private volatile Set<String> excludedTenants = Set.of();
  private volatile boolean journalServers;

  private record Region(String tenant, RegionEpoch epoch) {}

  private static final class Server {
    final TreeMap<Double, Region> regionsByRate = new TreeMap<>();
    double entriesPerMilli;
  }

  SyntheticWalSource(
      double[] tenantShares,
      int serverCount,
      long bytesPerSecond,
      long startTime,
      InstantSource clock,
      NetworkModel network) {
    this.startTime = startTime;
    this.clock = clock;
    this.network = network;
    SplittableRandom random = new SplittableRandom(1);

    for (double share : tenantShares) {
      String tenant = "tenant" + tenants.size();
      tenants.add(tenant);
      // A tenant that writes half of the log has regions on nearly every server.
      int regionCount =
          share >= 0.5 ? 4 * serverCount : Math.max(2, (int) (share * serverCount / 3));
      for (int index = 0; index < regionCount; index++) {
        Server server =
            servers.computeIfAbsent("server" + random.nextInt(serverCount), name -> new Server());
        RegionEpoch epoch = new RegionEpoch(tenant + "-" + index, 1, 1, KeyRange.ALL);
        server.regionsByRate.put(server.entriesPerMilli, new Region(tenant, epoch));
        server.entriesPerMilli += share / regionCount * bytesPerSecond / ENTRY_BYTES / 1000;
      }
    }
  }

  private static byte[] generateValues() {
    byte[] digits = new byte[8 << 20];
    new SplittableRandom(1).nextBytes(digits);
    return HexFormat.of().formatHex(digits).getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Replaces the start time, which must still lie in the future. The rate is a fifth for the first
   * {@code slowMillis}, so that the JIT compiler's start causes no backlog.
   */
  void startWriting(long slowMillis) {
    this.slowMillis = slowMillis;
    startTime = clock.millis();
  }

  /** No entry is written after {@code time}. */
  void stopWriting(long time) {
    endTime = time;
  }

  /** {@code listener} receives the server's name at each read. */
  void setReadListener(Consumer<String> listener) {
    readListener = listener;
  }

  void setHeldTenants(Set<String> tenants) {
    heldTenants = tenants;
  }

  /** Sets the result of {@link #isJournal} for every server. */
  void setJournalServers(boolean journal) {
    journalServers = journal;
  }

  long countEntries() {
    return servers.values().stream().mapToLong(this::countEntries).sum();
  }

  private long countEntries(Server server) {
    long millis = Math.max(0, Math.min(endTime, clock.millis()) - startTime);
    long fullRateMillis =
        Math.max(millis / SLOW_FACTOR, millis - slowMillis + slowMillis / SLOW_FACTOR);
    return (long) (fullRateMillis * server.entriesPerMilli);
  }

  @Override
  public Set<String> listServers() {
    network.awaitRoundTrips(4);
    return servers.keySet();
  }

  @Override
  public boolean isJournal(String server) {
    return journalServers;
  }

  @Override
  public Set<String> listTenants() {
    return tenants;
  }

  @Override
  public Set<String> listTenantsOn(String server) {
    network.awaitRoundTrips(3);
    return servers.get(server).regionsByRate.values().stream()
        .map(Region::tenant)
        .collect(Collectors.toSet());
  }

  @Override
  public Sample sample(String server) {
    network.awaitRoundTrips(2);
    WalPosition end = new WalPosition(server, countEntries(servers.get(server)) * ENTRY_BYTES);
    return new Sample(Map.of(STREAM, end), false, heldTenants, List.of(), excludedTenants, null, 0);
  }

  /** Sets the namespaces that every server reports as running without the plugin's hooks. */
  void setExcludedTenants(Set<String> tenants) {
    excludedTenants = tenants;
  }

  @Override
  public Read read(String name, String stream, WalPosition from, WalPosition end, long maxBytes) {
    readListener.accept(name);
    Server server = servers.get(name);
    List<WalEntry> entries = new ArrayList<>();
    long offset = from.offset();
    for (; offset < end.offset() && offset - from.offset() < maxBytes; offset += ENTRY_BYTES) {
      entries.add(createEntry(name, server, offset / ENTRY_BYTES + 1));
    }
    long walBytes = offset - from.offset();
    network.awaitRead(walBytes);
    return new Read(
        entries, new WalPosition(name, offset), offset == end.offset(), walBytes, List.of());
  }

  private WalEntry createEntry(String name, Server server, long sequenceId) {
    SplittableRandom random = new SplittableRandom(((long) name.hashCode() << 32) + sequenceId);
    Region region =
        server.regionsByRate.floorEntry(random.nextDouble(server.entriesPerMilli)).getValue();
    long fullRateMillis = (long) (sequenceId / server.entriesPerMilli);
    long time =
        startTime
            + Math.min(
                fullRateMillis * SLOW_FACTOR,
                fullRateMillis + slowMillis - slowMillis / SLOW_FACTOR);
    byte[] row = HexFormat.of().toHexDigits(random.nextLong()).getBytes(StandardCharsets.UTF_8);
    int offset = random.nextInt(VALUES.length - VALUE_BYTES);
    byte[] value = Arrays.copyOfRange(VALUES, offset, offset + VALUE_BYTES);
    Cell cell = new Cell(row, COLUMN, COLUMN, time, CellType.PUT, value, Cell.EMPTY, 0, sequenceId);
    return new WalEntry(
        region.tenant(),
        "data",
        region.epoch(),
        sequenceId,
        time,
        new WalEntry.Cells(List.of(cell)));
  }

  @Override
  public CellCursor readBulkLoad(String reference) {
    throw new UnsupportedOperationException("there is no bulk load " + reference);
  }

  @Override
  public CellCursor readUncoveredCells(
      String reference, Operation.UncoverCells change, long ttlTime) {
    throw new UnsupportedOperationException("no family's limits are raised");
  }

  @Override
  public void releaseBulkLoad(String reference) {}

  @Override
  public void release(String server, Map<String, WalPosition> positions) {}

  @Override
  public void retire(String server) {}
}
