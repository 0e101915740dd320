package dev.tallow.bench.faults;

import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Injects overlapping faults. Each thread owns one group of targets and has one fault active at a
 * time, so no site loses two DataNodes at once.
 */
final class FaultInjector {
  private static final List<FaultKind> PROCESS_FAULTS =
      List.of(FaultKind.KILL, FaultKind.KILL, FaultKind.PAUSE, FaultKind.PAUSE, FaultKind.RESTART);
  private static final List<FaultKind> REGION_FAULTS =
      List.of(
          FaultKind.REGION_MOVE,
          FaultKind.REGION_MOVE,
          FaultKind.REGION_SPLIT,
          FaultKind.REGION_MERGE,
          FaultKind.FLUSH,
          FaultKind.MAJOR_COMPACTION,
          FaultKind.WAL_ROLL);

  private final Rig rig;
  private final SplittableRandom seeds;
  private final Set<FaultKind> kinds;
  private final Loops loops;
  private final CopyAudit copies;

  private interface Injection {
    void inject(FaultKind kind, SplittableRandom random) throws IOException, InterruptedException;
  }

  /** Faults of {@code kinds} are injected until {@code loops} is closed, which heals them. */
  FaultInjector(
      Rig rig, SplittableRandom seeds, Set<FaultKind> kinds, Loops loops, CopyAudit copies) {
    this.copies = copies;
    this.rig = rig;
    this.seeds = seeds;
    this.kinds = kinds;
    this.loops = loops;
  }

  void start() {
    startProcessGroup(Site.SOURCE, 4, Role.AGENT);
    startProcessGroup(Site.REMOTE, 4, Role.SERVER);
    for (Site site : Site.values()) {
      // Restores advance only while the remote HBase is available.
      startProcessGroup(site, site == Site.SOURCE ? 12 : 30, Role.REGIONSERVER, Role.MASTER);
      startStorageGroup(site);
      startGroup(
          site + " regions",
          site == Site.SOURCE ? 1 : 4,
          REGION_FAULTS,
          rig.createRegionFaults(site)::injectFault);
      List<Node> nameNodes = rig.listNodes(site, Role.NAMENODE);
      startGroup(
          site + " NameNode",
          60,
          List.of(FaultKind.NAMENODE_KILL),
          (kind, random) -> rig.processes().injectFault(kind, nameNodes, random, loops));
    }
    startGroup("offline regions", 90, List.of(FaultKind.REGION_OFFLINE), this::unassignRegion);
    startGroup(
        "table changes",
        12,
        List.of(FaultKind.BULK_LOAD, FaultKind.BULK_LOAD, FaultKind.SCHEMA_CHANGE),
        this::changeTable);
    startGroup(
        "expiry",
        20,
        List.of(FaultKind.BACKUP_EXPIRY),
        (kind, random) -> copies.expireCheckedBackup());
    startGroup("holds", 60, List.of(FaultKind.HOLD), this::holdTenant);
    startGroup(
        "link",
        8,
        List.of(FaultKind.LINK_DOWN, FaultKind.LINK_DOWN_TO_REMOTE, FaultKind.LINK_DOWN_TO_SOURCE),
        this::cutLink);
    startGroup(
        "quotas", 30, List.of(FaultKind.SPOOL_FULL, FaultKind.REPOSITORY_FULL), this::fillDisk);
    startGroup(
        "bit flips",
        24,
        List.of(
            FaultKind.SPOOL_BIT_FLIP, FaultKind.REPOSITORY_BIT_FLIP, FaultKind.CATALOG_BIT_FLIP),
        this::flipBit);
  }

  private void startProcessGroup(Site site, int maxDelaySeconds, Role... roles) {
    List<Node> nodes = rig.listNodes(site, roles);
    startGroup(
        site + " " + List.of(roles),
        maxDelaySeconds,
        PROCESS_FAULTS,
        (kind, random) -> rig.processes().injectFault(kind, nodes, random, loops));
  }

  private void startStorageGroup(Site site) {
    List<Node> nodes = rig.listNodes(site, Role.DATANODE, Role.ZOOKEEPER);
    startGroup(
        site + " storage",
        10,
        PROCESS_FAULTS,
        (kind, random) -> {
          if (kinds.contains(FaultKind.SILENT_HOST_LOSS) && random.nextInt(40) == 0) {
            rig.processes().loseHost(site, random, loops);
          } else {
            rig.processes().injectFault(kind, nodes, random, loops);
          }
        });
  }

  private void startGroup(
      String name, int maxDelaySeconds, List<FaultKind> candidates, Injection injection) {
    List<FaultKind> enabled = candidates.stream().filter(kinds::contains).toList();
    SplittableRandom random = seeds.split();
    if (!enabled.isEmpty()) {
      loops.start(
          name,
          Duration.ZERO,
          () -> {
            if (!loops.sleep(random.nextLong(maxDelaySeconds * 1000L))) {
              injection.inject(enabled.get(random.nextInt(enabled.size())), random);
            }
          });
    }
  }

  private void unassignRegion(FaultKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    String tenant = rig.drawTenant(random);
    try (Admin admin = rig.source().getAdmin()) {
      List<RegionInfo> regions = admin.getRegions(TableName.valueOf(tenant, "data"));
      RegionInfo region = regions.get(random.nextInt(regions.size()));
      try {
        admin.unassign(region.getRegionName());
        CampaignLog.Fault fault = rig.log().addFault(kind, "", region.getEncodedName());
        rig.cli().startResendingFull(tenant);
        loops.sleep(random.nextInt(5_000, 20_000));
        fault.markHealed();
      } finally {
        Loops.retryStep(() -> assignRegion(admin, region));
      }
    }
  }

  /** HBase refuses the request if the region is open, or was split or merged meanwhile. */
  private void assignRegion(Admin admin, RegionInfo region) throws IOException {
    try {
      admin.assign(region.getRegionName());
    } catch (DoNotRetryIOException e) {
      rig.log().print("region " + region.getEncodedName() + " was not assigned: " + e.getClass());
      try (Table table = rig.source().getTable(region.getTable())) {
        table.exists(new Get(Bytes.add(region.getStartKey(), new byte[1])));
      }
    }
  }

  private void changeTable(FaultKind kind, SplittableRandom random) throws IOException {
    String tenant = rig.drawTenant(random);
    if (kind == FaultKind.BULK_LOAD) {
      rig.getLoadedTable(tenant).loadRows();
    } else {
      rig.getLoadedTable(tenant).changeSchema();
    }
    rig.log().addFault(kind, "", tenant + ":" + LoadedTable.NAME).markHealed();
  }

  private void holdTenant(FaultKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    String tenant = rig.drawTenant(random);
    try {
      rig.cli().runJson("hold", tenant, "--reason", "fault campaign");
      CampaignLog.Fault fault = rig.log().addFault(kind, "", "hold of " + tenant);
      loops.sleep(random.nextInt(30_000));
      fault.markHealed();
    } finally {
      Loops.retryStep(() -> rig.cli().runJson("release", tenant));
    }
  }

  private void cutLink(FaultKind kind, SplittableRandom random) throws IOException {
    CampaignLog.Fault fault = rig.log().addFault(kind, "", "");
    try {
      rig.cluster()
          .updateLink(
              link ->
                  link.withUp(
                      kind == FaultKind.LINK_DOWN_TO_SOURCE,
                      kind == FaultKind.LINK_DOWN_TO_REMOTE));
      loops.sleep(random.nextInt(5) == 0 ? random.nextInt(15_000) : random.nextInt(3_000));
    } finally {
      rig.cluster().setLinkUp(true);
      fault.markHealed();
    }
  }

  private void fillDisk(FaultKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    SiteStorage storage = kind == FaultKind.SPOOL_FULL ? rig.spool() : rig.repository();
    CampaignLog.Fault fault = rig.log().addFault(kind, "", "");
    try {
      storage.setFull(random.nextBoolean());
      loops.sleep(random.nextInt(1_000, 14_000));
    } finally {
      storage.clearQuota();
      fault.markHealed();
    }
  }

  /** Spares the first half of the tenants, which must therefore never report corruption. */
  private void flipBit(FaultKind kind, SplittableRandom random) throws IOException {
    String tenant =
        rig.tenants().get(random.nextInt(rig.tenants().size() / 2, rig.tenants().size()));
    SiteStorage storage = kind == FaultKind.SPOOL_BIT_FLIP ? rig.spool() : rig.repository();
    String directory =
        switch (kind) {
          case SPOOL_BIT_FLIP -> "parts";
          case CATALOG_BIT_FLIP -> "catalog";
          default -> List.of("log", "fulls/*", "fulls/*/*").get(random.nextInt(3));
        };
    // A commit survives damage to one of its two copies, so no object is flipped twice.
    List<Path> files =
        storage.listFiles("tenants/" + tenant + "*/" + directory + "/*").stream()
            .filter(file -> !storage.isCorrupted(file))
            .toList();
    if (!files.isEmpty()) {
      Path file = files.get(random.nextInt(files.size()));
      Path copy = storage.createCorruptCopy(file, random);
      rig.log().addFault(kind, "", tenant).markHealed();
      rig.log().print("the flipped bit is in " + file.toUri().getPath());
      storage.replaceFile(copy, file);
    }
  }
}
