package dev.tallow.tests.commands;

import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;

/** Injects a {@link CommandFault} into a dev cluster with one node of each role. */
final class ClusterFaults {
  private static final String SERVER = "remote-server-1";

  private final ClusterFixture fixture;
  private final DevCluster cluster;
  private final DistributedFileSystem hdfs;
  private final Path repository;
  private int snapshotCount;
  private volatile long lastFaultTime;

  ClusterFaults(ClusterFixture fixture) throws IOException {
    this.fixture = fixture;
    this.cluster = fixture.getCluster();
    this.hdfs =
        fixture.registerClient(
            (DistributedFileSystem) FileSystem.newInstance(cluster.loadConfiguration(Site.REMOTE)));
    this.repository = new Path(cluster.getRepositoryUri());
    hdfs.allowSnapshot(repository.getParent());
  }

  boolean hasFaultSince(long time) {
    return lastFaultTime >= time;
  }

  /** Keeps the repository's present state for {@link CommandFault#REPOSITORY_OLDER}. */
  void takeSnapshot() throws IOException {
    hdfs.createSnapshot(repository.getParent(), "round" + snapshotCount++);
  }

  void startFault(CommandFault fault) throws IOException, InterruptedException {
    if (fault != CommandFault.NONE) {
      lastFaultTime = Long.MAX_VALUE;
    }
    switch (fault) {
      case NONE -> {}
      case LINK_DOWN -> cluster.setLinkUp(false);
      case SOURCE_DOWN -> killNodes("source-agent-1", "source-regionserver-1", "source-master-1");
      case REMOTE_HBASE_DOWN -> killNodes("remote-regionserver-1", "remote-master-1");
      case REMOTE_DOWN -> killNodes(SERVER, "remote-regionserver-1", "remote-master-1");
      case REPOSITORY_FULL -> hdfs.setQuota(repository, HdfsConstants.QUOTA_DONT_SET, 1);
      case REPOSITORY_OLDER -> restoreSnapshot();
      case REPOSITORY_OLDER_SOURCE_DOWN -> {
        startFault(CommandFault.SOURCE_DOWN);
        restoreSnapshot();
      }
    }
  }

  void endFault(CommandFault fault) throws IOException, InterruptedException {
    cluster.setLinkUp(true);
    hdfs.setQuota(repository, HdfsConstants.QUOTA_DONT_SET, HdfsConstants.QUOTA_RESET);
    for (Site site : Site.values()) {
      if (cluster.findProcess(site + "-master-1").isEmpty()) {
        fixture.waitUntilMasterSessionExpires(site);
      }
    }
    cluster.startStoppedNodes();
    if (fault != CommandFault.NONE) {
      lastFaultTime = System.currentTimeMillis();
    }
  }

  private void killNodes(String... names) throws IOException, InterruptedException {
    for (String name : names) {
      cluster.killNode(name);
    }
  }

  /** The snapshot is that of the previous round, if there was one. */
  private void restoreSnapshot() throws IOException, InterruptedException {
    Path parent = repository.getParent();
    String name = ".snapshot/round%d/%s";
    Path copy = new Path(parent, "copy");
    copyTree(
        new Path(parent, name.formatted(Math.max(0, snapshotCount - 2), repository.getName())),
        copy);
    cluster.killNode(SERVER);
    hdfs.delete(repository, true);
    hdfs.rename(copy, repository);
    cluster.startNode(SERVER);
  }

  private void copyTree(Path from, Path to) {
    try {
      if (hdfs.getFileStatus(from).isFile()) {
        FileUtil.copy(hdfs, from, hdfs, to, false, hdfs.getConf());
        return;
      }
      hdfs.mkdirs(to);
      List<Path> children = Stream.of(FileUtil.stat2Paths(hdfs.listStatus(from))).toList();
      children.parallelStream().forEach(child -> copyTree(child, new Path(to, child.getName())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
