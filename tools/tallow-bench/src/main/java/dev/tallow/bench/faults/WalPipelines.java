package dev.tallow.bench.faults;

import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * Tells whether the campaign has ended every DataNode of a WAL's pipeline, which Tallow cannot tell
 * from a power loss. The pipelines are the NameNodes', not Tallow's. Thread-safe.
 */
final class WalPipelines {
  private static final Pattern TAIL_LOSS =
      Pattern.compile(
          "the WAL that (\\S+,(\\d+),\\d+) began at (\\S+Z) may lack its last acknowledged writes");

  private final List<Node> nodes;
  private final Map<Wal, Set<Node>> pipelines = new ConcurrentHashMap<>();
  private final Set<Termination> terminations = ConcurrentHashMap.newKeySet();

  record Wal(String server, long creationTime) {}

  private record Termination(String nodeName, long time) {}

  WalPipelines(List<Node> nodes) {
    this.nodes = nodes;
  }

  /** Records the current pipeline of each live RegionServer's open WALs. */
  void samplePipelines(DevCluster cluster, Site site) throws IOException {
    Configuration configuration = cluster.loadConfiguration(site);
    Path root = new Path(configuration.get(HConstants.HBASE_DIR), HConstants.HREGION_LOGDIR_NAME);
    var hdfs = (DistributedFileSystem) root.getFileSystem(configuration);
    // The pattern omits the directories that HBase is splitting, and the WALs of hbase:meta.
    for (FileStatus file : hdfs.globStatus(new Path(root, "*[0-9]/*[0-9]"))) {
      Path path = file.getPath();
      LocatedBlocks blocks = hdfs.getClient().getLocatedBlocks(path.toUri().getPath(), 0);
      LocatedBlock block = blocks.getLastLocatedBlock();
      if (blocks.isUnderConstruction() && block != null && !blocks.isLastBlockComplete()) {
        Set<Integer> ports =
            Stream.of(block.getLocations())
                .map(location -> location.getXferPort())
                .collect(Collectors.toSet());
        String number = path.getName().substring(path.getName().lastIndexOf('.') + 1);
        recordPipeline(
            new Wal(path.getParent().getName(), Long.parseLong(number)),
            streamDataNodes(site)
                .filter(node -> ports.contains(node.port()))
                .collect(Collectors.toSet()));
      }
    }
  }

  void recordPipeline(Wal wal, Set<Node> dataNodes) {
    if (!dataNodes.isEmpty()) {
      pipelines.put(wal, dataNodes);
    }
  }

  /** Records that the campaign had ended the process of {@code nodeName} by {@code time}. */
  void recordTermination(String nodeName, long time) {
    terminations.add(new Termination(nodeName, time));
  }

  /**
   * Whether {@code event} reports a possible power loss in a WAL all of whose DataNodes were ended
   * between its creation and the event. A WAL that was never sampled needs its whole site's.
   */
  boolean justifies(EventAudit.Reported event) {
    Matcher loss = TAIL_LOSS.matcher(event.message());
    if (!event.type().equals("capture_loss") || !loss.find()) {
      return false;
    }
    Wal wal = new Wal(loss.group(1), Instant.parse(loss.group(3)).toEpochMilli());
    int port = Integer.parseInt(loss.group(2));
    return nodes.stream()
        .filter(node -> node.role() == Role.REGIONSERVER && node.port() == port)
        .map(server -> streamDataNodes(server.site()).collect(Collectors.toSet()))
        .map(siteNodes -> pipelines.getOrDefault(wal, siteNodes))
        .anyMatch(
            pipeline ->
                pipeline.stream()
                    .allMatch(node -> wasEnded(node, wal.creationTime(), event.time())));
  }

  private Stream<Node> streamDataNodes(Site site) {
    return nodes.stream().filter(node -> node.site() == site && node.role() == Role.DATANODE);
  }

  private boolean wasEnded(Node node, long from, long to) {
    return terminations.stream()
        .anyMatch(
            termination ->
                termination.nodeName().equals(node.getName())
                    && from <= termination.time()
                    && termination.time() <= to);
  }
}
