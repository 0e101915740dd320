package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.schedule.ChainScheduler;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.JobWorkers;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.remote.standby.StandbyStatus;
import dev.tallow.tests.harness.FixedOwnership;
import dev.tallow.tests.harness.SlowStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** One tenant in a file repository, whose log the test writes, with its applier. */
final class ScriptedTenant implements Closeable {
  static final String TABLE = "t";

  final TenantId id;
  final Storage storage;
  final TenantCatalog catalog;
  final SlowStorage slowStorage = new SlowStorage();
  final Map<String, String> settings = new HashMap<>();

  /** The live servers. The first one runs the applier. */
  final List<String> servers = new CopyOnWriteArrayList<>(List.of("owner"));

  final Repository repository;
  final StandbyApplier applier;

  final ScriptedFrames frames;

  /** Whether {@link #sealSegment} sends a frame. */
  boolean sendsFrames;

  /** The timestamp of the cells of a table full. */
  long fullTimestamp = 1;

  private final Connection connection;
  private final TaskRunner tasks = new TaskRunner();
  private final InstantSource clock = () -> Instant.ofEpochMilli(this.time.get());
  private final AtomicLong time = new AtomicLong(System.currentTimeMillis());
  private final List<Cell> cells = new ArrayList<>();
  private final List<TimedOperation> operations = new ArrayList<>();
  private long sequenceId;
  private long purgedSequenceId;

  ScriptedTenant(TenantId id, Path directory, StandbyCluster cluster, Connection connection)
      throws IOException {
    this(id, directory, cluster, connection, 0);
  }

  /** The applier's server runs shares of jobs on {@code ownerThreadCount} further threads. */
  ScriptedTenant(
      TenantId id,
      Path directory,
      StandbyCluster cluster,
      Connection connection,
      int ownerThreadCount)
      throws IOException {
    this.id = id;
    this.connection = connection;

    storage = Storages.open(slowStorage.wrapStore(new FileObjectStore(directory)));
    repository = new Repository(storage, clock);
    catalog = repository.open(id);
    frames = new ScriptedFrames(repository, time);
    applier =
        new StandbyApplier(
            ownerThreadCount == 0
                ? new JobWorker(createContext(servers.get(0), cluster))
                : startWorkers(servers.get(0), cluster, ownerThreadCount).getWorker(id),
            frames::submitStep);
    sealSegment();
    completeFull();
  }

  StandbyContext createContext(String server, StandbyCluster cluster) {
    return new StandbyContext(
        catalog,
        storage,
        cluster,
        () -> new Settings(settings),
        clock,
        new FixedOwnership(server, servers),
        tasks.newExecutor("step", 16),
        tasks.newExecutor("read", 32),
        frames.recent);
  }

  /** Adds a server that runs a slice whenever the test calls it. */
  JobWorker addServer(String server, StandbyCluster cluster) {
    servers.add(server);
    return new JobWorker(createContext(server, cluster));
  }

  /** Makes a server take part in jobs on threads of its own. */
  JobWorkers startWorkers(String server, StandbyCluster cluster, int threadCount) {
    return new JobWorkers(
        tasks, storage.notifications(), threadCount, tenant -> createContext(server, cluster));
  }

  /** Runs one pass of the applier, past its retry delay and check interval. */
  boolean runApplierOnce() throws IOException, InterruptedException {
    time.addAndGet(60_000);
    return applier.runOnce();
  }

  /** Stores a full of a namespace without tables. */
  void completeFull() throws IOException {
    String backupId = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    long logFrom = sealSegment();
    long cut = sealSegment();
    FullManifest manifest = new FullManifest(logFrom, cut, NamespaceSettings.DEFAULT, List.of());
    storage
        .objects()
        .create(
            catalog.getFullDirectory(backupId) + "/manifest", storage.documents().encode(manifest));
    catalog.storeFull(backupId, new Backup.Stored("manifest", logFrom, cut), 1, 1);
  }

  /**
   * Stores a table full in which the table has one chunk with one cell for each of {@code rows}.
   */
  void completeTableFull(String... rows) throws IOException {
    cutTableFull(rows).commitFull();
  }

  /** A table full that has its cut, and that the catalog does not have yet. */
  @FunctionalInterface
  interface PendingFull {
    void commitFull() throws IOException;
  }

  PendingFull cutTableFull(String... rows) throws IOException {
    sealSegment();
    new ChainScheduler(repository, () -> new Settings(settings)).runOnce(id);
    String backupId = catalog.refresh().findRunningFull().orElseThrow().id();
    String directory = catalog.getFullDirectory(backupId);
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    for (String row : rows) {
      RunFormat.Writer writer = storage.getRunFormat(id).newWriter(RunFormat.Effort.FAST);
      writer.append(TABLE, addCell(CellType.PUT, row, "d:full", fullTimestamp).withPosition(0, 0));
      RunFormat.Encoded run = writer.finish();
      storage.objects().create(directory + "/" + run.object().name(), run.content());
      chunks.add(
          new FullManifest.Chunk(
              new KeyRange(Bytes.toBytes(row), Bytes.toBytes(row + "\0")), List.of(run.object())));
    }
    cells.clear();
    long cut = sealSegment();
    FullManifest.TableBaseline table =
        new FullManifest.TableBaseline(
            SchemaConverter.fromHBase(describeTable().build()),
            true,
            cut,
            cut,
            List.of(),
            List.of(),
            chunks);
    FullManifest manifest = new FullManifest(cut, cut, NamespaceSettings.DEFAULT, List.of(table));
    storage.objects().create(directory + "/manifest", storage.documents().encode(manifest));
    return () ->
        catalog.storeFull(backupId, new Backup.Stored("manifest", cut, cut, Set.of(TABLE)), 1, 1);
  }

  void runApplierUntil(Predicate<StandbyState> condition) throws IOException, InterruptedException {
    while (!condition.test(getState())) {
      assertThat(runApplierOnce()).as("the applier has work in state %s", getState()).isTrue();
    }
  }

  /** Returns the new time. */
  long advanceClock(Duration duration) {
    return time.addAndGet(duration.toMillis());
  }

  TableName getTableName() {
    return TableName.valueOf(id.name(), TABLE);
  }

  /**
   * Family d has the default rules, s has them with one version, k keeps deleted cells, n has
   * NEW_VERSION_BEHAVIOR, and h has both of those.
   */
  TableDescriptorBuilder describeTable() {
    TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(getTableName());
    for (String family : List.of("d", "s", "k", "n", "h")) {
      table.setColumnFamily(
          ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes(family))
              .setMaxVersions(Map.of("s", 1, "n", 3, "h", 3).getOrDefault(family, 100))
              .setKeepDeletedCells(
                  org.apache.hadoop.hbase.KeepDeletedCells.valueOf(
                      "kh".contains(family) ? "TRUE" : "FALSE"))
              .setNewVersionBehavior("nh".contains(family))
              .build());
    }
    return table;
  }

  void logCreateTable(TableDescriptorBuilder table) {
    logOperation(
        new Operation.CreateTable(
            SchemaConverter.fromHBase(table.build()), List.of(Bytes.toBytes("r2"))));
  }

  void logOperation(Operation operation) {
    operations.add(new TimedOperation(time.incrementAndGet(), operation));
  }

  void logPurge() {
    logPurge(sequenceId);
  }

  void logPurge(long maxSequenceId) {
    purgedSequenceId = Math.max(purgedSequenceId, maxSequenceId);
    logOperation(
        new Operation.PurgeTombstones(TABLE, KeyRange.ALL, Bytes.toBytes("d"), purgedSequenceId));
  }

  /** Logs one WAL entry; {@code column} is {@code family:qualifier}. */
  Cell logCell(CellType type, String row, String column, long timestamp) {
    time.incrementAndGet();
    sequenceId++;
    return addCell(type, row, column, timestamp);
  }

  /** Logs one WAL entry with a put of {@code value}. */
  Cell logValue(String row, String column, long timestamp, byte[] value) {
    return replaceLastValue(logCell(CellType.PUT, row, column, timestamp), value);
  }

  private Cell replaceLastValue(Cell last, byte[] value) {
    Cell cell =
        new Cell(
            last.row(),
            last.family(),
            last.qualifier(),
            last.timestamp(),
            last.type(),
            value,
            Cell.EMPTY,
            last.commitTime(),
            last.sequenceId());
    cells.set(cells.size() - 1, cell);
    return cell;
  }

  /** Logs the delete of a column's newest version, as the plugin does. */
  void logVersionDelete(String row, String column, long... survivors) {
    Cell reset = logCell(CellType.COLUMN_RESET, row, column, Long.MAX_VALUE);
    replaceLastValue(reset, ColumnResets.encodeSurvivors(survivors));
    LongStream.of(survivors).forEach(timestamp -> addCell(CellType.PUT, row, column, timestamp));
    addCell(CellType.DELETE_VERSION, row, column, survivors[0]);
  }

  void logRandomChange(Random random, long timestamp) {
    String row = "r" + random.nextInt(4);
    String column =
        "ddknh".charAt(random.nextInt(5)) + ":" + List.of("a", "b", "").get(random.nextInt(3));
    int choice = random.nextInt(100);
    if (choice < 2) {
      logPurge(sequenceId - choice * 70L);
    } else if (choice < 6) {
      logCell(CellType.COLUMN_RESET, row, column, Long.MAX_VALUE);
      addCell(CellType.PUT, row, column, timestamp);
    } else if (choice < 22) {
      logCell(CellType.values()[random.nextInt(CellType.PUT.ordinal())], row, column, timestamp);
    } else {
      logCell(CellType.PUT, row, column, timestamp);
    }
  }

  void addCell(Cell cell) {
    cells.add(cell);
  }

  /** Adds a cell to the last WAL entry. */
  Cell addCell(CellType type, String row, String column, long timestamp) {
    boolean familyWide = type == CellType.DELETE_FAMILY || type == CellType.DELETE_FAMILY_VERSION;
    Cell cell =
        new Cell(
            Bytes.toBytes(row),
            Bytes.toBytes(column.substring(0, 1)),
            familyWide ? Cell.EMPTY : Bytes.toBytes(column.substring(2)),
            timestamp,
            type,
            type == CellType.PUT ? Bytes.toBytes("v" + sequenceId) : Cell.EMPTY,
            Cell.EMPTY,
            time.get(),
            sequenceId);
    cells.add(cell);
    return cell;
  }

  /** Logs one WAL entry that divides {@code value} among {@code cellCount} columns. */
  void logPut(byte[] row, byte[] value, int cellCount) {
    byte[] family = Bytes.toBytes("d");
    long now = time.incrementAndGet();
    int length = value.length / cellCount;
    sequenceId++;
    for (int index = 0; index < cellCount; index++) {
      byte[] qualifier = {(byte) index};
      byte[] slice = Bytes.copy(value, index * length, length);
      cells.add(
          new Cell(row, family, qualifier, now, CellType.PUT, slice, Cell.EMPTY, now, sequenceId));
    }
  }

  /** Appends what was logged as a segment, and returns its end. */
  long sealSegment() throws IOException {
    return sealSegment(RunFormat.Effort.FAST);
  }

  long sealSegment(RunFormat.Effort effort) throws IOException {
    List<ObjectRef> parts = new ArrayList<>();
    List<byte[]> contents = new ArrayList<>();
    if (!cells.isEmpty()) {
      RunFormat.Writer writer = storage.getRunFormat(id).newWriter(effort);
      cells.stream().sorted(Cell.ORDER).forEach(cell -> writer.append(TABLE, cell));
      RunFormat.Encoded part = writer.finish();
      parts.add(sendsFrames ? part.object() : catalog.storePart(part.object(), part.content()));
      contents.add(part.content());
    }
    Segment segment =
        new Segment(
            catalog.refresh().logEnd(),
            time.incrementAndGet(),
            parts,
            List.copyOf(operations),
            null);
    cells.clear();
    operations.clear();
    if (sendsFrames) {
      frames.sendFrame(id, LogFrame.encode(/* term= */ 0, segment, contents));
      return segment.to();
    }
    return catalog.appendSegments(List.of(segment), 0);
  }

  void appendGap() throws IOException {
    Gap gap = new Gap(Gap.Cause.CAP_BREACH, "test");
    catalog.appendSegments(
        List.of(Segment.ofGap(catalog.refresh().logEnd(), time.incrementAndGet(), gap)), 0);
  }

  /** Runs the applier, past its retry delay and check interval, until it has nothing to do. */
  void runApplier() throws IOException, InterruptedException {
    time.addAndGet(60_000);
    for (int stepCount = 0; applier.runOnce(); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
    }
  }

  /** Seals and applies the log, and compares the standby with a restore of the same cut. */
  void applyAndCompare() throws IOException, InterruptedException {
    long end = sealSegment();
    runApplier();
    while (sendsFrames && frames.commitStep()) {
      runApplier();
    }
    assertThat(getSyncPoint()).isEqualTo(end);
    assertThat(scanStandby()).isEqualTo(VisibleImage.readCells(storage, catalog));
  }

  void moveRegions(Admin admin) throws IOException {
    for (HRegionLocation location :
        connection.getRegionLocator(getTableName()).getAllRegionLocations()) {
      ServerName other =
          admin.getRegionServers().stream()
              .filter(server -> !server.equals(location.getServerName()))
              .findAny()
              .orElseThrow();
      admin.move(location.getRegion().getEncodedNameAsBytes(), other);
    }
  }

  long getSyncPoint() throws IOException {
    return StandbyStatus.compute(catalog.refresh()).syncPoint();
  }

  StandbyState getState() throws IOException {
    return catalog.refresh().standby();
  }

  List<String> listEventTypes() throws IOException {
    return catalog.refresh().events().stream()
        .filter(event -> "standby".equals(event.consumer()))
        .map(event -> event.type().toString())
        .toList();
  }

  List<String> scanStandby() throws IOException {
    List<String> visible = new ArrayList<>();
    try (Table table = connection.getTable(getTableName());
        ResultScanner scanner = table.getScanner(new Scan().readAllVersions())) {
      for (Result result : scanner) {
        result
            .listCells()
            .forEach(cell -> visible.add(formatCell(CellConverter.fromHBase(cell, 0))));
      }
    }
    return visible;
  }

  static String formatCell(Cell cell) {
    return "%s/%s:%s/%d=%s"
        .formatted(
            Bytes.toString(cell.row()),
            Bytes.toString(cell.family()),
            Bytes.toString(cell.qualifier()),
            cell.timestamp(),
            cell.value().length < 100
                ? Bytes.toString(cell.value())
                : Arrays.hashCode(cell.value()));
  }

  @Override
  public void close() throws IOException {
    tasks.close();
    applier.close();
  }
}
