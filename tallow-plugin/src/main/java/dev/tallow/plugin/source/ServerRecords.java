package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;

/** The records of one RegionServer process in the control directory. */
public final class ServerRecords {
  private final RecordDirectory records;
  private final String server;
  private final String directory;

  /** A bulk-loaded file that may be visible without a marker in the WAL. */
  public record LoadIntent(TableName table, String encodedRegion, String family, String fileName) {
    /** Compares decoded names, because a family's name need not be UTF-8. */
    Optional<HStore> findStore(HRegion region) {
      return region.getStores().stream()
          .filter(store -> store.getColumnFamilyName().equals(family))
          .findAny();
    }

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
    // Agents of format 2 take a server without this marker for one that ignores pending changes.
    records.createMarker(directory + "recovers");
    records.createMarker(directory + "covered");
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

  /** {@code name} is the namespace, a dot and a number. Replaces a damaged record. */
  void addPresence(String name, RegionPresence presence) throws IOException {
    String path = directory + "regions/" + name;
    if (!records.createRecord(path, presence::write) && !hasReadablePresence(name)) {
      records.delete(path);
      records.createRecord(path, presence::write);
    }
  }

  boolean hasReadablePresence(String name) throws IOException {
    try {
      return findPresence(name).isPresent();
    } catch (DamagedRecordException e) {
      return false;
    }
  }

  public Set<String> listPresenceNames() throws IOException {
    return records.listNames(directory + "regions");
  }

  public Optional<RegionPresence> findPresence(String name) throws IOException {
    return records.findRecord(directory + "regions/" + name, RegionPresence::read);
  }

  /** Lists the namespaces with a presence record. */
  public Set<String> listTenants() throws IOException {
    return listPresenceNames().stream()
        .map(name -> name.substring(0, name.indexOf('.')))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Lists the namespaces whose regions run without the plugin's hooks on this server. */
  public Set<String> listExcludedNamespaces() throws IOException {
    return records.listNames(directory + "excluded");
  }

  void addExcludedNamespace(String namespace) throws IOException {
    records.createMarker(directory + "excluded/" + namespace);
  }

  void removeExcludedNamespace(String namespace) throws IOException {
    records.delete(directory + "excluded/" + namespace);
  }

  /** Whether a format 1 record names a bulk load or a purge that may lack its WAL marker. */
  public boolean hasFormat1Intents() throws IOException {
    return !records.listNames(directory + "intents").isEmpty()
        || !records.listNames(directory + "purges").isEmpty();
  }

  /** Deletes the records. A marker remains, so that the server's WALs are not claimed again. */
  public void retire() throws IOException {
    records.createMarker("retired/" + server);
    records.delete(directory);
    new WriteCounter(records, server).delete();
  }

  public boolean isRetired() throws IOException {
    return records.exists("retired/" + server);
  }
}
