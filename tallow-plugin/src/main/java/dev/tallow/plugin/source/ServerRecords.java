package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.TableName;

/** The records of one RegionServer process in the control directory. */
public final class ServerRecords {
  private final RecordDirectory records;
  private final String server;
  private final String directory;

  /** A bulk-loaded file that may be visible without a marker in the WAL. */
  public record LoadIntent(TableName table, String encodedRegion, String family, String fileName) {
    void write(DataOutputStream output) throws IOException {
      for (String field : List.of(table.getNameAsString(), encodedRegion, family, fileName)) {
        output.writeUTF(field);
      }
    }

    static LoadIntent read(DataInputStream input) throws IOException {
      return new LoadIntent(
          TableName.valueOf(input.readUTF()), input.readUTF(), input.readUTF(), input.readUTF());
    }
  }

  ServerRecords(RecordDirectory records, String server) {
    this.records = records;
    this.server = server;
    this.directory = "servers/" + server + "/";
  }

  void markCovered() throws IOException {
    records.createMarker(directory + "recovers");
    records.createMarker(directory + "covered");
  }

  /** Whether the server logs the {@link PendingChanges} of the regions that it opens. */
  public boolean recoversPendingChanges() throws IOException {
    return records.exists(directory + "recovers");
  }

  /** Whether the server ran the plugin, so that its presence records name all its tenants. */
  public boolean isCovered() throws IOException {
    return records.exists(directory + "covered");
  }

  /** Records a WAL file. The record holds the file, and reveals its loss if it is deleted. */
  public void addWalFile(WalFileName file) throws IOException {
    records.createMarker(directory + "wals/" + file);
  }

  public void removeWalFile(WalFileName file) throws IOException {
    records.delete(directory + "wals/" + file);
  }

  public List<WalFileName> listWalFiles() throws IOException {
    return records.listNames(directory + "wals").stream().map(WalFileName::parse).toList();
  }

  public NavigableSet<WalFileName> listWalFiles(String stream) throws IOException {
    return listWalFiles().stream()
        .filter(file -> file.stream().equals(stream))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  void addPresence(String tenant, long openingNumber, RegionPresence presence) throws IOException {
    records.createRecord(directory + "regions/" + tenant + "." + openingNumber, presence::write);
  }

  public Set<String> listPresenceNames() throws IOException {
    return records.listNames(directory + "regions");
  }

  public Optional<RegionPresence> findPresence(String name) throws IOException {
    return records.findRecord(directory + "regions/" + name, RegionPresence::read);
  }

  /** Lists the namespaces with a presence record. */
  public Set<String> listTenants() throws IOException {
    return parseTenants(listPresenceNames());
  }

  private static Set<String> parseTenants(Set<String> names) {
    return names.stream()
        .map(name -> name.substring(0, name.indexOf('.')))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Lists the interrupted loads of a version 0.1.0 plugin, which has no {@link PendingChanges}. */
  public List<LoadIntent> listLoadIntents() throws IOException {
    List<LoadIntent> intents = new ArrayList<>();
    for (String name : records.listNames(directory + "intents")) {
      records.findRecord(directory + "intents/" + name, LoadIntent::read).ifPresent(intents::add);
    }
    return intents;
  }

  /** Lists the namespaces in which a version 0.1.0 plugin left a compaction without its marker. */
  public Set<String> listPurgingTenants() throws IOException {
    return parseTenants(records.listNames(directory + "purges"));
  }

  /** Deletes the records. A marker remains, so that the server's WALs are not claimed again. */
  public void retire() throws IOException {
    records.createMarker("retired/" + server);
    records.delete(directory);
  }

  public boolean isRetired() throws IOException {
    return records.exists("retired/" + server);
  }
}
