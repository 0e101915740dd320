package dev.tallow.workload.history;

import com.google.common.base.Throwables;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.Zipf;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to one table and keeps the record of each row. */
final class HistoryTable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryTable.class);
  private static final int ROW_COUNT = 400;
  private static final String COUNTER_KEY = "4000-counter";
  private static final String REGISTER_KEY = "c000-register";
  private static final byte[] CONTENDED_QUALIFIER = Bytes.toBytes("v");
  private static final long REGISTER_TIMESTAMP = 1_000_000;

  /** A row index. Its key changes when a request's outcome cannot be resolved. */
  private static final class Slot {
    private final Lock lock = new ReentrantLock();
    private int generation;
  }

  private interface Call {
    void send(Table table) throws IOException;
  }

  private final RecordedTable recordedTable;
  private final Connection readConnection;
  private final Connection writeConnection;
  private final List<Slot> slots = Stream.generate(Slot::new).limit(ROW_COUNT).toList();
  private final Map<String, SerialRow> serialRows = new ConcurrentHashMap<>();
  private final ContendedRow counter = new ContendedRow();
  private final ContendedRow register = new ContendedRow();

  /** Requests share this lock, so its exclusive holder sees a record with no request in flight. */
  private final ReadWriteLock requestLock = new ReentrantReadWriteLock();

  HistoryTable(RecordedTable recordedTable, Connection readConnection, Connection writeConnection) {
    this.recordedTable = recordedTable;
    this.readConnection = readConnection;
    this.writeConnection = writeConnection;
  }

  TableName getName() {
    return recordedTable.getName();
  }

  Stream<SourceChange> streamSourceChanges() {
    return serialRows.values().stream().flatMap(row -> row.listSourceChanges().stream());
  }

  /** Sends one request, unless the chosen row is busy or cannot be read. */
  Optional<Outcome> sendRequest(MutationKind kind, SplittableRandom random) {
    requestLock.readLock().lock();
    try {
      return switch (kind) {
        case CONTENDED_INCREMENT -> Optional.of(incrementCounter());
        case CONTENDED_PUT -> Optional.of(overwriteRegister(random));
        default -> mutateSerialRow(kind, random);
      };
    } finally {
      requestLock.readLock().unlock();
    }
  }

  /** Reads every row of the source. No request may be in flight. */
  void recordFinalStates() throws IOException {
    long beginTime = System.currentTimeMillis();
    Map<String, String> states;
    try (Table table = readConnection.getTable(getName())) {
      states = scanStates(table);
    }
    serialRows.forEach((key, row) -> row.recordRead(states.getOrDefault(key, ""), beginTime));
    if (states.containsKey(REGISTER_KEY)) {
      // The read settles the order of the last concurrent puts, for every later cut.
      register.recordWrite(
          new Request("final read", beginTime, System.currentTimeMillis(), Outcome.ACKNOWLEDGED),
          states.get(REGISTER_KEY),
          0);
    }
  }

  /**
   * Checks a copy. While {@code writersRunning} is true, unresolved and differing rows are first
   * read from the source, where a compaction may have changed them since their last read.
   */
  CheckResult check(Connection connection, String namespace, Cut cut, boolean writersRunning)
      throws IOException {
    return recordedTable.check(
        connection,
        namespace,
        cut,
        table -> {
          Map<String, String> states = scanStates(table);
          Cut scannedCut =
              new Cut(
                  cut.requiredBefore(), Math.min(cut.forbiddenAfter(), System.currentTimeMillis()));
          requestLock.writeLock().lock();
          try {
            for (Map.Entry<String, SerialRow> entry : serialRows.entrySet()) {
              SerialRow row = entry.getValue();
              String state = states.getOrDefault(entry.getKey(), "");
              if (writersRunning
                  && (row.isUnresolved() || row.findViolation(state, scannedCut).isPresent())) {
                readRow(entry.getKey(), entry.getValue());
              }
            }
            Map<String, RowRecord> records = new TreeMap<>(serialRows);
            records.put(COUNTER_KEY, counter);
            records.put(REGISTER_KEY, register);
            return RowRecord.checkRows(records, states, scannedCut);
          } finally {
            requestLock.writeLock().unlock();
          }
        });
  }

  private Optional<Outcome> mutateSerialRow(MutationKind kind, SplittableRandom random) {
    int index = Zipf.drawIndex(random, ROW_COUNT);
    Slot slot = slots.get(index);
    if (!slot.lock.tryLock()) {
      return Optional.empty();
    }
    String key =
        HexFormat.of().toHexDigits((short) (index * 40503)) + "-" + index + "-" + slot.generation;
    Optional<Outcome> outcome = Optional.empty();
    try {
      SerialRow row = serialRows.computeIfAbsent(key, unused -> new SerialRow());
      Result current = readRow(key, row);
      if (row.isUnresolved()) {
        slot.generation++;
        return outcome;
      }
      RandomMutation mutation = new RandomMutation(kind, Bytes.toBytes(key), current, random);
      Request request = sendOnce(mutation.toString(), mutation::send);
      row.recordRequest(request, mutation.getEffect());
      outcome = Optional.of(request.outcome());
      readRow(key, row);
    } catch (IOException e) {
      LOG.warn("cannot read row {} of {}; its next request reads it again", key, getName(), e);
    } finally {
      slot.lock.unlock();
    }
    return outcome;
  }

  private Outcome incrementCounter() {
    Increment increment =
        new Increment(Bytes.toBytes(COUNTER_KEY))
            .addColumn(RandomMutation.SINGLE_VERSION_FAMILY, CONTENDED_QUALIFIER, 1);
    AtomicReference<Result> response = new AtomicReference<>();
    Request request = sendOnce("increment", table -> response.set(table.increment(increment)));
    Result result = response.get();
    if (result == null) {
      counter.recordWrite(request, null, 0);
    } else {
      counter.recordWrite(request, RowRecord.formatState(result), Bytes.toLong(result.value()));
    }
    return request.outcome();
  }

  private Outcome overwriteRegister(SplittableRandom random) {
    Put put =
        new Put(Bytes.toBytes(REGISTER_KEY))
            .addColumn(
                RandomMutation.MULTI_VERSION_FAMILY,
                CONTENDED_QUALIFIER,
                REGISTER_TIMESTAMP,
                Bytes.toBytes(Long.toHexString(random.nextLong())));
    Request request = sendOnce("put", table -> table.put(put));
    register.recordWrite(
        request,
        RowRecord.formatState(
            Result.create(put.get(RandomMutation.MULTI_VERSION_FAMILY, CONTENDED_QUALIFIER))),
        0);
    return request.outcome();
  }

  private Request sendOnce(String description, Call call) {
    long beginTime = System.currentTimeMillis();

    try (Table table = writeConnection.getTable(getName())) {
      call.send(table);
    } catch (IOException e) {
      return new Request(
          description + " with " + Throwables.getCausalChain(e),
          beginTime,
          System.currentTimeMillis(),
          Outcome.classify(e));
    }
    return new Request(description, beginTime, System.currentTimeMillis(), Outcome.ACKNOWLEDGED);
  }

  /**
   * Prefers the writes' region locations. A paused RegionServer answers reads for a moment after it
   * resumes, although a write may have reached the region's next server.
   */
  private Result readRow(String key, SerialRow row) throws IOException {
    try {
      return readRow(writeConnection, key, row);
    } catch (IOException e) {
      return readRow(readConnection, key, row);
    }
  }

  private Result readRow(Connection connection, String key, SerialRow row) throws IOException {
    long beginTime = System.currentTimeMillis();
    try (Table table = connection.getTable(getName())) {
      Result result = table.get(new Get(Bytes.toBytes(key)).readAllVersions());
      row.recordRead(RowRecord.formatState(result), beginTime);
      return result;
    }
  }

  private static Map<String, String> scanStates(Table table) throws IOException {
    Map<String, String> states = new HashMap<>();
    try (ResultScanner scanner = table.getScanner(RecordedTable.createScan())) {
      for (Result result = scanner.next(); result != null; result = scanner.next()) {
        states.put(Bytes.toStringBinary(result.getRow()), RowRecord.formatState(result));
      }
    }
    return states;
  }
}
