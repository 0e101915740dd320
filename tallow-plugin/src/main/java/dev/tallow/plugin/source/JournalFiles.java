package dev.tallow.plugin.source;

import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hbase.TableName;
import org.slf4j.LoggerFactory;

/** The master's records in the control directory: the journal, intents and table generations. */
public final class JournalFiles {
  private static final String GENERATIONS = "generations/";
  private static final String DIRECTORY_IDS = "directory-ids/";
  private static final String SETTINGS = "settings/";
  private static final String FAMILY_DROPS = "family-drops/";
  private static final String OVERDUE = "overdue/";
  private static final String UNCREATED = "uncreated/";

  private final RecordDirectory records;

  JournalFiles(RecordDirectory records) {
    this.records = records;
  }

  RecordDirectory getRecords() {
    return records;
  }

  /** Lists the numbers of the journal's files in ascending order. They start at 1. */
  public List<Long> listNumbers() throws IOException {
    return records.listNames("journal", RecordDirectory.NUMBER_NAME).stream()
        .map(Long::valueOf)
        .toList();
  }

  long measureBytes() throws IOException {
    return records.measureBytes("journal");
  }

  /** Returns false if the file exists. */
  boolean createFile(long number, List<JournalRecord> content) throws IOException {
    return records.createRecord(
        getName(number),
        output -> {
          output.writeInt(content.size());
          for (JournalRecord record : content) {
            record.write(output);
          }
        });
  }

  public Optional<List<JournalRecord>> findFile(long number) throws IOException {
    return records.findRecord(
        getName(number), input -> RecordCodec.readList(input, JournalRecord::read));
  }

  /** Deletes the files before {@code number}. That file remains, so numbering continues. */
  public void deleteBefore(long number) throws IOException {
    for (long existing : listNumbers()) {
      if (existing < number) {
        records.delete(getName(existing));
      }
    }
    for (String name : records.listNames(SETTINGS).headSet(getSettingsName(number, ""))) {
      records.delete(SETTINGS + name);
    }
  }

  /** Saves the settings that followed file {@code number}, unless earlier ones are saved for it. */
  void saveSettings(long number, String namespace, QuotasAndGrants settings) throws IOException {
    records.createRecord(
        SETTINGS + getSettingsName(number, namespace),
        output -> {
          RecordCodec.writeBytes(output, settings.quotas());
          RecordCodec.writeBytes(output, settings.grants());
        });
  }

  /** Returns the settings before the first drop in {@code namespace} after file {@code number}. */
  public Optional<QuotasAndGrants> findSavedSettings(long number, String namespace)
      throws IOException {
    for (String name : records.listNames(SETTINGS).tailSet(getSettingsName(number, ""))) {
      if (name.endsWith("," + namespace)) {
        try {
          return records.findRecord(
              SETTINGS + name,
              input ->
                  new QuotasAndGrants(RecordCodec.readBytes(input), RecordCodec.readBytes(input)));
        } catch (DamagedRecordException e) {
          LoggerFactory.getLogger(JournalFiles.class).warn("Ignoring damaged record {}", name, e);
        }
      }
    }
    return Optional.empty();
  }

  private static String getSettingsName(long number, String namespace) {
    return "%019d,%s".formatted(number, namespace);
  }

  Set<String> listIntents() throws IOException {
    return records.listNames("intents");
  }

  void addIntent(String name) throws IOException {
    records.createMarker("intents/" + name);
  }

  void removeIntent(String name) throws IOException {
    records.delete("intents/" + name);
  }

  Set<String> listOverdueIntents() throws IOException {
    return records.listNames(OVERDUE);
  }

  void addOverdueIntent(String name) throws IOException {
    records.createMarker(OVERDUE + name);
  }

  void removeOverdueIntent(String name) throws IOException {
    records.delete(OVERDUE + name);
  }

  /** Whether fulls omit {@code table}; see {@link OverdueProcedures}. */
  public boolean isUncreated(TableName table) throws IOException {
    return records.exists(getTableDirectory(UNCREATED, table));
  }

  void addUncreated(TableName table) throws IOException {
    records.createMarker(getTableDirectory(UNCREATED, table));
  }

  void removeUncreated(TableName table) throws IOException {
    records.delete(getTableDirectory(UNCREATED, table));
  }

  /** Generations are times, so the spool's last reset bounds those that it lost. Zero if none. */
  long readGeneration(TableName table) throws IOException {
    return Math.max(
        records.readNumber(getTableDirectory(GENERATIONS, table)),
        records.readNumber(ControlDirectory.RESET));
  }

  void writeGeneration(TableName table, long generation) throws IOException {
    records.writeNumber(getTableDirectory(GENERATIONS, table), generation);
  }

  /** Returns the generation of the table's last drop of a family, or zero. */
  long readFamilyDrop(TableName table) throws IOException {
    return records.readNumber(getTableDirectory(FAMILY_DROPS, table));
  }

  void writeFamilyDrop(TableName table, long generation) throws IOException {
    records.writeNumber(getTableDirectory(FAMILY_DROPS, table), generation);
  }

  /** Lists the namespaces that the journal defined and has not dropped. */
  Set<String> listNamespaces() throws IOException {
    return records.listNames("namespaces");
  }

  boolean hasNamespace(String namespace) throws IOException {
    return records.exists("namespaces/" + namespace);
  }

  /** Returns the {@link NamespaceDirectories} id that the journal defined; zero if unknown. */
  long readDirectoryId(String namespace) throws IOException {
    return records.readNumber(DIRECTORY_IDS + namespace);
  }

  void addNamespace(String namespace, long directoryId) throws IOException {
    records.writeNumber(DIRECTORY_IDS + namespace, directoryId);
    records.createMarker("namespaces/" + namespace);
  }

  void removeNamespace(String namespace) throws IOException {
    records.delete(DIRECTORY_IDS + namespace);
    records.delete(GENERATIONS + namespace);
    records.delete(FAMILY_DROPS + namespace);
    records.delete(PendingRaises.DIRECTORY + namespace);
    records.delete("namespaces/" + namespace);
  }

  static String getTableDirectory(String root, TableName table) {
    return root + table.getNamespaceAsString() + "/" + table.getQualifierAsString();
  }

  private static String getName(long number) {
    return "journal/%019d".formatted(number);
  }
}
