package dev.tallow.bench;

import com.google.common.util.concurrent.Futures;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.Writers;
import dev.tallow.workload.traffic.TrafficPlan;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.snapshot.SnapshotReferenceUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;
import org.jspecify.annotations.Nullable;

/**
 * Backups from stock HBase parts: a full copies a snapshot's files, the log is a copy of the WALs,
 * and a restore clones the snapshot and replays the WALs by puts. It keeps no standby.
 */
final class SnapshotCopySystem implements SystemUnderTest {
  private static final Duration COPY_INTERVAL = Duration.ofSeconds(1);
  private static final String SNAPSHOT_NAME = "full";

  private final Connection source;
  private final Connection remote;
  private final Path sourceRoot;
  private final Path remoteRoot;
  private final FileSystem sourceFiles;
  private final FileSystem remoteFiles;
  private final FileTunnel logTunnel;
  private final FileTunnel fullTunnel;
  private final WalCopier walCopier;
  private final Writers logThread = new Writers();
  private final ExecutorService fullThread = Executors.newSingleThreadExecutor();
  private final Map<String, TableName> tables = new HashMap<>();
  private final AtomicInteger restoreCount = new AtomicInteger();
  private volatile @Nullable Future<Full> runningFull;

  /** A snapshot that holds nothing after {@code endTime}, and everything in {@code coveredWals}. */
  private record Full(TableName table, long endTime, Set<String> coveredWals) {}

  SnapshotCopySystem(Testbed testbed) throws IOException {
    source = testbed.source();
    remote = testbed.remote();
    sourceRoot = CommonFSUtils.getRootDir(source.getConfiguration());
    remoteRoot = CommonFSUtils.getRootDir(remote.getConfiguration());
    sourceFiles = sourceRoot.getFileSystem(source.getConfiguration());
    remoteFiles = remoteRoot.getFileSystem(remote.getConfiguration());
    for (Connection site : List.of(source, remote)) {
      try (Admin admin = site.getAdmin()) {
        admin.cleanerChoreSwitch(false);
        admin.splitSwitch(false, true);
      }
    }
    ClusterSpec spec = testbed.cluster().getSpec();
    try (ServerSocket listener =
        new ServerSocket(spec.getTunnelPort(), 0, InetAddress.getLoopbackAddress())) {
      logTunnel = new FileTunnel(listener, spec.getProxiedTunnelPort(), remoteFiles);
      fullTunnel = new FileTunnel(listener, spec.getProxiedTunnelPort(), remoteFiles);
    }
    walCopier = new WalCopier(sourceFiles, sourceRoot, logTunnel);
    logThread.start("wal-copy", 1, new SplittableRandom(), (index, random) -> copyLog());
  }

  private long copyLog() {
    try {
      walCopier.copyNewBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return COPY_INTERVAL.toNanos();
  }

  @Override
  public void addTables(TrafficPlan traffic) {
    traffic
        .tenants()
        .forEach(tenant -> tables.put(tenant, TableName.valueOf(tenant, traffic.table())));
  }

  @Override
  public boolean hasStandby() {
    return false;
  }

  @Override
  public List<Progress> getProgress(List<String> tenants) throws IOException {
    long time = logTunnel.getSyncedMark();
    return Collections.nCopies(tenants.size(), new Progress(time, time));
  }

  @Override
  public Retention measureRetention() throws IOException {
    return new Retention(walCopier.countPendingBytes(), 0);
  }

  @Override
  public long getRetentionCap() {
    return Long.MAX_VALUE;
  }

  @Override
  public void startFull(String tenant) {
    runningFull = fullThread.submit(() -> sendFull(Objects.requireNonNull(tables.get(tenant))));
  }

  private Full sendFull(TableName table) throws IOException, InterruptedException {
    Full full;
    try (Admin admin = source.getAdmin()) {
      Set<String> coveredWals = walCopier.rollWals(admin);
      admin.snapshot(SNAPSHOT_NAME, table);
      full = new Full(table, System.currentTimeMillis(), coveredWals);
    }
    Configuration configuration = source.getConfiguration();
    Path directory = SnapshotDescriptionUtils.getCompletedSnapshotDir(SNAPSHOT_NAME, sourceRoot);
    SnapshotReferenceUtil.visitReferencedFiles(
        configuration,
        sourceFiles,
        directory,
        (region, family, file) -> {
          HFileLink link =
              HFileLink.build(
                  configuration, table, region.getEncodedName(), family, file.getName());
          Path archive =
              HFileArchiveUtil.getStoreArchivePathForRootDir(
                  remoteRoot, region, Bytes.toBytes(family));
          try (InputStream input = link.open(sourceFiles)) {
            fullTunnel.sendBytes(new Path(archive, file.getName()), input, file.getFileSize());
          }
        });
    Path copy = SnapshotDescriptionUtils.getCompletedSnapshotDir(SNAPSHOT_NAME, remoteRoot);
    for (FileStatus file : sourceFiles.listStatus(directory)) {
      try (InputStream input = sourceFiles.open(file.getPath())) {
        fullTunnel.sendBytes(new Path(copy, file.getPath().getName()), input, file.getLen());
      }
    }
    fullTunnel.sendMark(full.endTime());
    return full;
  }

  @Override
  public boolean isFullComplete() throws IOException {
    return findCompleteFull().isPresent();
  }

  private Optional<Full> findCompleteFull() throws IOException {
    Future<Full> sent = runningFull;
    if (sent == null || !sent.isDone()) {
      return Optional.empty();
    }
    Full full = Objects.requireNonNull(Futures.getChecked(sent, IOException.class));
    return Math.min(fullTunnel.getSyncedMark(), logTunnel.getSyncedMark()) >= full.endTime()
        ? Optional.of(full)
        : Optional.empty();
  }

  /** Without a full before {@code time}, replays the table from its creation. */
  @Override
  public String restoreTenant(String tenant, long time) throws IOException {
    TableName table = Objects.requireNonNull(tables.get(tenant));
    String namespace = tenant + "_restored_" + restoreCount.incrementAndGet();
    TableName target = TableName.valueOf(namespace, table.getQualifierAsString());
    Optional<Full> anchor =
        findCompleteFull().filter(full -> full.table().equals(table) && full.endTime() <= time);
    if (anchor.isPresent()) {
      try (Admin admin = remote.getAdmin()) {
        admin.createNamespace(NamespaceDescriptor.create(namespace).build());
        admin.cloneSnapshot(SNAPSHOT_NAME, target);
      }
    } else {
      try (Admin admin = source.getAdmin();
          RegionLocator locator = source.getRegionLocator(table)) {
        RecordedTable.create(
            remote,
            TableDescriptorBuilder.copy(target, admin.getDescriptor(table)),
            locator.getStartKeys().length);
      }
    }
    Set<String> coveredWals = anchor.map(Full::coveredWals).orElse(Set.of());
    new WalReplay(remote, table, target, time)
        .replayFiles(
            remoteFiles,
            Stream.of(remoteFiles.listStatus(WalCopier.REMOTE_DIRECTORY))
                .map(FileStatus::getPath)
                .filter(wal -> !coveredWals.contains(wal.getName()))
                .toList());
    return namespace;
  }

  @Override
  public void close() throws IOException {
    try (logTunnel;
        fullTunnel) {
      fullThread.shutdownNow();
      logThread.stop();
    }
  }
}
