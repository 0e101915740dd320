package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the ends of one RegionServer's last WAL files, which no link has. The markers
 * are under HBase's root directory.
 */
public final class WalTails {
  private static final String INTACT = "=intact";
  private static final String PIPELINE = "=datanode=";
  private static final String WRITER_PIPELINE = "=block=";
  private static final String HSYNC = "hsync";
  private static final String UNSYNCED = "unsynced=";

  private final RecordDirectory records;
  private final String directory;

  WalTails(RecordDirectory records, String server) {
    this.records = records;
    this.directory = "tails/" + server + "/";
  }

  boolean isIntact(WalFileName file) throws IOException {
    return records.exists(directory + file + INTACT);
  }

  void markIntact(WalFileName file) throws IOException {
    records.createMarker(directory + file + INTACT);
  }

  void addPipelineNode(WalFileName file, String dataNodeUuid) throws IOException {
    records.createMarker(directory + file + PIPELINE + dataNodeUuid);
  }

  /** Lists the UUIDs of the DataNodes that had the last block before its lease recovery. */
  Set<String> listPipelineNodes(WalFileName file) throws IOException {
    return listSuffixes(file + PIPELINE);
  }

  /** Records the locations of the open {@code block}, and returns the name of that marker. */
  String replaceWriterPipeline(
      WalFileName file, LocatedBlock block, @Nullable String previousMarker) throws IOException {
    String marker =
        Stream.of(block.getLocations())
            .map(DatanodeInfo::getDatanodeUuid)
            .collect(Collectors.joining(",", formatWriterPrefix(file, block), ""));
    records.createMarker(directory + marker);
    if (previousMarker != null && !previousMarker.equals(marker)) {
      records.delete(directory + previousMarker);
    }
    return marker;
  }

  /** Lists the UUIDs of the DataNodes with which the writer began {@code block}, if it said so. */
  Set<String> listWriterPipelineNodes(WalFileName file, LocatedBlock block) throws IOException {
    return listSuffixes(formatWriterPrefix(file, block)).stream()
        .flatMap(uuids -> Stream.of(uuids.split(",", -1)))
        .collect(Collectors.toSet());
  }

  private static String formatWriterPrefix(WalFileName file, LocatedBlock block) {
    return file + WRITER_PIPELINE + block.getBlock().getBlockId() + "=";
  }

  /** Records that the server acknowledges a write after its hsync, except for unsynced tenants. */
  void markHsync() throws IOException {
    records.createMarker(directory + HSYNC);
  }

  void addUnsyncedTenant(String tenant) throws IOException {
    records.createMarker(directory + UNSYNCED + tenant);
  }

  /** Lists the tenants that had a write acknowledged without an hsync; empty if any may have. */
  public Optional<Set<String>> findUnsyncedTenants() throws IOException {
    return records.exists(directory + HSYNC)
        ? Optional.of(listSuffixes(UNSYNCED))
        : Optional.empty();
  }

  void delete() throws IOException {
    records.delete(directory);
  }

  private Set<String> listSuffixes(String prefix) throws IOException {
    return records.listNames(directory).stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .collect(Collectors.toSet());
  }
}
