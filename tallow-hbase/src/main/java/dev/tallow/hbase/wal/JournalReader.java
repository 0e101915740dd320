package dev.tallow.hbase.wal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.DeferredSettings;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.plugin.source.DamagedRecordException;
import dev.tallow.plugin.source.JournalFiles;
import dev.tallow.plugin.source.JournalRecord;
import dev.tallow.source.capture.OmittedDefinitions;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource.Loss;
import dev.tallow.source.capture.WalSource.Read;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.DeserializationException;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Reads the master's journal as a stream. A position's offset is the last file that was read. */
final class JournalReader {
  static final String STREAM = "journal";

  /** A file's records get consecutive sequence ids below the next file's. */
  private static final int RECORD_INDEX_BITS = 24;

  private static final int MAX_FILES_PER_READ = 25;

  /** A read that exceeds its timeout is discarded, so it starts no further file after this long. */
  private static final Duration MAX_READ_TIME = Duration.ofSeconds(2);

  /** Reads a namespace's current quotas and grants, which the journal does not hold. */
  interface SettingsReader {
    NamespaceSettings read(String namespace) throws IOException;
  }

  private final SourceCluster cluster;
  private final SettingsReader settingsReader;

  /** Settings that were read once the journal had a file are current for every file up to it. */
  private final Cache<SettingsKey, NamespaceSettings> settings =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(30)).build();

  private record SettingsKey(String namespace, WalPosition end) {}

  JournalReader(SourceCluster cluster, SettingsReader settingsReader) {
    this.cluster = cluster;
    this.settingsReader = settingsReader;
  }

  Read read(WalPosition from, WalPosition end, long maxBytes) throws IOException {
    JournalFiles files = cluster.control().getJournal();
    List<WalEntry> entries = new ArrayList<>();
    List<Loss> losses = new ArrayList<>();
    long number =
        from.equals(WalPosition.START)
            ? files.listNumbers().stream().findFirst().orElse(1L) - 1
            : from.offset();
    if (number > end.offset() && files.findFile(number).isEmpty()) {
      String message = "the journal ends at file " + end.offset() + ", before captured " + number;
      losses.add(SourceCluster.createLoss("journal-" + number, cluster.listTenants(), message));
      return new Read(entries, end, true, 0, losses);
    }
    long last = Math.min(end.offset(), number + Math.min(maxBytes, MAX_FILES_PER_READ));
    long deadlineNanos = System.nanoTime() + MAX_READ_TIME.toNanos();
    long first = number + 1;
    List<Optional<List<JournalRecord>>> contents = prefetchFiles(first, last, end);
    while (number < last) {
      number++;
      long sequenceId = number << RECORD_INDEX_BITS;
      Optional<List<JournalRecord>> file = contents.get((int) (number - first));
      List<JournalRecord> records = file.orElse(createMissingRecord(number));
      if (file.isEmpty()) {
        number = Math.min(end.offset(), findNextNumber(files, number) - 1);
      }
      for (JournalRecord record : records) {
        if (record.kind() == JournalRecord.Kind.LOSS && record.arguments().size() == 1) {
          losses.add(convertLoss("journal-" + sequenceId++, record));
        }
        for (RegionEpoch epoch : listEpochs(STREAM + number, record)) {
          for (Operation operation : convertRecord(record, number, end)) {
            WalEntry.Change change = new WalEntry.Change(operation);
            entries.add(
                new WalEntry(
                    record.tenant(), record.table(), epoch, sequenceId++, record.time(), change));
          }
        }
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        break;
      }
    }
    return new Read(entries, new WalPosition(STREAM, number), number >= end.offset(), 0, losses);
  }

  /**
   * Reads the files from {@code first} to {@code last} concurrently, and then caches the settings
   * of the namespaces that they define. Every tenant waits for the journal, and one call at a time
   * is slower than the master creates namespaces.
   */
  private List<Optional<List<JournalRecord>>> prefetchFiles(long first, long last, WalPosition end)
      throws IOException {
    if (first > last) {
      return List.of();
    }
    JournalFiles files = cluster.control().getJournal();
    List<Optional<List<JournalRecord>>> contents =
        IoFutures.mapAll(
            LongStream.rangeClosed(first, last).boxed().toList(),
            number -> findIntactFile(files, number));
    IoFutures.mapAll(
        contents.stream()
            .flatMap(content -> content.orElse(List.of()).stream())
            .filter(record -> record.kind() == JournalRecord.Kind.DEFINE_NAMESPACE)
            .filter(record -> !record.isOmitted())
            .map(JournalRecord::tenant)
            .distinct()
            .toList(),
        namespace -> getCurrentSettings(namespace, end));
    return contents;
  }

  private NamespaceSettings getCurrentSettings(String namespace, WalPosition end)
      throws IOException {
    SettingsKey key = new SettingsKey(namespace, end);
    NamespaceSettings current = settings.getIfPresent(key);
    if (current == null) {
      current = settingsReader.read(namespace);
      settings.put(key, current);
    }
    return current;
  }

  private static Optional<List<JournalRecord>> findIntactFile(JournalFiles files, long number)
      throws IOException {
    try {
      return files.findFile(number);
    } catch (DamagedRecordException e) {
      return Optional.empty();
    }
  }

  private static long findNextNumber(JournalFiles files, long number) throws IOException {
    return files.listNumbers().stream()
        .filter(next -> next > number)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private Loss convertLoss(String id, JournalRecord record) throws IOException {
    if (!record.table().isEmpty()) {
      return SourceCluster.createTableLoss(
          id, TableName.valueOf(record.tenant(), record.table()), getCause(record));
    }
    Set<String> tenants =
        record.tenant().isEmpty() ? cluster.listTenants() : Set.of(record.tenant());
    return SourceCluster.createLoss(id, tenants, getCause(record));
  }

  /** Lists the epochs in which the record's operations appear, once in each. */
  private static List<@Nullable RegionEpoch> listEpochs(String name, JournalRecord record) {
    List<@Nullable RegionEpoch> epochs = new ArrayList<>();
    List<byte[]> arguments = record.arguments();
    boolean isAlter =
        record.kind() == JournalRecord.Kind.ALTER_TABLE
            || record.kind() == JournalRecord.Kind.RAISE_LIMITS;
    if (arguments.size() > 1 && (isAlter || record.kind() == JournalRecord.Kind.INVALIDATE_TABLE)) {
      KeyRange range = isAlter ? KeyRange.ALL : new KeyRange(arguments.get(2), arguments.get(3));
      epochs.add(
          new RegionEpoch(name, Bytes.toLong(arguments.get(1)), RegionEpoch.FOLLOWS_ONLY, range));
    }
    if (record.generation() > 0) {
      epochs.add(new RegionEpoch(name, record.generation(), 0, KeyRange.ALL));
    } else if (epochs.isEmpty()) {
      epochs.add(null);
    }
    return epochs;
  }

  private static List<JournalRecord> createMissingRecord(long number) {
    byte[] cause =
        Bytes.toBytes("file " + number + " of the master's journal is missing or damaged");
    return List.of(new JournalRecord(JournalRecord.Kind.LOSS, "", "", 0, 0, List.of(cause)));
  }

  private List<Operation> convertRecord(JournalRecord record, long number, WalPosition end)
      throws IOException {
    String table = record.table();
    return switch (record.kind()) {
      case DEFINE_NAMESPACE ->
          List.of(
              record.isOmitted()
                  ? OmittedDefinitions.createPlaceholder(table)
                  : new Operation.DefineNamespace(readSettings(record, number, end)));
      case START_MASTER ->
          List.of(new Operation.StartMaster(Bytes.toLong(record.arguments().get(0))));
      case DROP_NAMESPACE -> List.of(new Operation.DropNamespace());
      case CREATE_TABLE -> List.of(convertCreation(record));
      case ALTER_TABLE, RAISE_LIMITS ->
          List.of(
              record.isOmitted()
                  ? OmittedDefinitions.createAlterPlaceholder(table)
                  : convertSchema(record, Operation.AlterTable::new));
      case ENABLE_TABLE -> List.of(new Operation.SetTableEnabled(table, true));
      case DISABLE_TABLE -> List.of(new Operation.SetTableEnabled(table, false));
      // A full that listed tables in mid-truncate lacks this one, so it is also defined again.
      case TRUNCATE_TABLE -> List.of(new Operation.TruncateTable(table), convertCreation(record));
      case DROP_TABLE -> List.of(new Operation.DropTable(table));
      case DEFINE_REGION ->
          List.of(
              new Operation.DefineRegion(
                  table, new KeyRange(record.arguments().get(0), record.arguments().get(1))));
      case INVALIDATE_TABLE -> List.of(new Operation.InvalidateTable(table, getCause(record)));
      case LOSS ->
          record.arguments().stream()
              .skip(1)
              .<Operation>map(generation -> new Operation.RollBack(table, Bytes.toLong(generation)))
              .toList();
    };
  }

  private NamespaceSettings readSettings(JournalRecord record, long number, WalPosition end)
      throws IOException {
    Map<String, String> properties = new TreeMap<>();
    for (int index = 0; index < record.arguments().size(); index += 2) {
      properties.put(
          Bytes.toString(record.arguments().get(index)),
          Bytes.toString(record.arguments().get(index + 1)));
    }
    NamespaceSettingsConverter.removeFenceProperties(properties);
    NamespaceSettings current = getCurrentSettings(record.tenant(), end);
    // This read comes last, because the master saves the settings before it deletes them.
    return DeferredSettings.includeSpaceLimits(
        cluster
            .control()
            .getJournal()
            .findSavedSettings(number, record.tenant())
            .map(saved -> new NamespaceSettings(properties, saved.quotas(), saved.grants()))
            .orElse(new NamespaceSettings(properties, current.quotas(), current.permissions())));
  }

  private static Operation convertCreation(JournalRecord record) {
    if (record.isOmitted()) {
      return OmittedDefinitions.createPlaceholder(record.table());
    }
    List<byte[]> splitKeys = record.arguments().stream().skip(1).toList();
    return convertSchema(record, schema -> new Operation.CreateTable(schema, splitKeys));
  }

  /** This reads no storage, so a failure would recur in every pass, and stall all tenants. */
  private static Operation convertSchema(
      JournalRecord record, Function<TableSchema, Operation> factory) {
    try {
      return factory.apply(
          SchemaConverter.fromHBase(TableDescriptorBuilder.parseFrom(record.arguments().get(0))));
    } catch (DeserializationException | RuntimeException e) {
      return new Operation.InvalidateTable(
          record.table(), "its descriptor cannot be parsed: %.500s".formatted(e));
    }
  }

  private static String getCause(JournalRecord record) {
    return Bytes.toString(record.arguments().get(0));
  }
}
