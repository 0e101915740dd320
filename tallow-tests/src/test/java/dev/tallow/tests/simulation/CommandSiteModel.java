package dev.tallow.tests.simulation;

import static dev.tallow.tests.simulation.PrimarySimulation.TENANT;

import com.google.common.reflect.Reflection;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.standby.JobRecords;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * One site's HBase, plugin and capture. The tenant has no tables: its rows are the bits of one
 * namespace property, which the production log, fulls, images and applier carry.
 */
final class CommandSiteModel {
  private static final String ROWS_PROPERTY = "rows";

  final Site site;
  final Set<TenantId> fences = new HashSet<>();
  BitSet rows = new BitSet();
  String recordText;
  boolean isDown;

  /** Whether the servers' calls fail. */
  boolean isCutOff;

  /** The repository has confirmed the log up to this time. */
  long releasedTime;

  private final Scheduler scheduler;
  private final List<TimedOperation> log = new ArrayList<>();
  private final Map<String, Map<String, byte[]>> jobs = new HashMap<>();
  private long masterStartTime;
  private long lastRemovedFence;
  private long epoch;
  private boolean isPromoted;
  private long mark;
  private StandbyCluster.Target target = StandbyCluster.Target.NONE;

  CommandSiteModel(Scheduler scheduler, Site site) {
    this.scheduler = scheduler;
    this.site = site;
  }

  static BitSet parseRows(NamespaceSettings settings) {
    return BitSet.valueOf(
        HexFormat.of().parseHex(settings.properties().getOrDefault(ROWS_PROPERTY, "")));
  }

  NamespaceSettings formatRows() {
    return new NamespaceSettings(
        Map.of(ROWS_PROPERTY, HexFormat.of().formatHex(rows.toByteArray())),
        Cell.EMPTY,
        Cell.EMPTY);
  }

  Optional<SiteRecord> findRecord() {
    return Optional.ofNullable(recordText).flatMap(SiteRecord::tryParse);
  }

  boolean isWritable() {
    return fences.isEmpty()
        && findRecord()
            .map(record -> record.role() == SiteRole.PRIMARY)
            .orElse(site == Site.SOURCE || isPromoted);
  }

  boolean isReachable() {
    return !isDown && !isCutOff;
  }

  void requireReachable() throws IOException {
    if (!isReachable()) {
      throw new IOException("the " + site + " site is unreachable");
    }
  }

  void restartMaster() {
    isDown = false;
    masterStartTime = scheduler.getTime();
  }

  void putRow(int id) {
    rows.set(id);
    log.add(new TimedOperation(scheduler.getTime(), new Operation.DefineNamespace(formatRows())));
  }

  /** Returns the unconfirmed log. It ends before the present, in which a write may still come. */
  Segment sealLog() {
    long to = scheduler.getTime() - 1;
    log.removeIf(timed -> timed.commitTime() <= releasedTime);
    List<TimedOperation> sealed = log.stream().filter(timed -> timed.commitTime() <= to).toList();
    return new Segment(releasedTime, to, List.of(), sealed, null);
  }

  PrimarySite.State readState() throws IOException {
    requireReachable();
    return getState();
  }

  PrimarySite.State getState() {
    return new PrimarySite.State(
        recordText, masterStartTime, true, isPromoted ? 0 : mark, scheduler.getTime(), Set.of());
  }

  void applyRecord(PrimarySite.State expected, String text) throws IOException {
    requireReachable();
    if (!Objects.equals(expected.recordText(), recordText)
        || expected.masterStartTime() != masterStartTime) {
      throw new IOException("the record has changed");
    }
    recordText = text;
  }

  boolean hasApplierFence() {
    return epoch > 0 && !isPromoted;
  }

  /** A removal also covers the lower fences, and is permanent. */
  void updateFences(Set<TenantId> added, Set<TenantId> removed) {
    fences.addAll(added);
    removed.forEach(fence -> lastRemovedFence = Math.max(lastRemovedFence, fence.incarnation()));
    fences.removeIf(fence -> fence.incarnation() <= lastRemovedFence);
  }

  void promoteOffline(SiteRecord record) {
    isPromoted |= epoch > 0;
    try {
      recordText = record.format(MasterKeys.generate());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    updateFences(Set.of(), Set.copyOf(fences));
  }

  Optional<StandbyCluster.Holder> inspect() {
    SiteRole role = hasApplierFence() ? null : findRecord().map(SiteRecord::role).orElse(null);
    if (role != null) {
      boolean hasClients = role != SiteRole.STANDBY;
      return Optional.of(
          new StandbyCluster.Holder(
              TENANT.incarnation(),
              epoch,
              hasClients,
              Set.of(),
              0,
              StandbyCluster.Target.NONE,
              0,
              role));
    }
    return epoch == 0
        ? Optional.empty()
        : Optional.of(
            new StandbyCluster.Holder(
                TENANT.incarnation(), epoch, isPromoted, Set.of(), mark, target, 0));
  }

  StandbyCluster openCluster() {
    return Reflection.newProxy(
        StandbyCluster.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("openJob")) {
            return openJobRecords((String) arguments[1]);
          }
          requireReachable();
          return switch (method.getName()) {
            case "inspect" -> inspect();
            case "claim" -> claimReplica((long) arguments[1]);
            case "join" -> openReplica((long) arguments[1]);
            case "publishFence" -> null;
            case "readClockTime" -> scheduler.getTime();
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
          };
        });
  }

  private JobRecords openJobRecords(String jobId) {
    Map<String, byte[]> records = jobs.computeIfAbsent(jobId, id -> new HashMap<>());
    return new JobRecords() {
      @Override
      public Map<String, byte[]> readAll() {
        return Map.copyOf(records);
      }

      @Override
      public boolean compareAndSet(String name, byte[] expected, byte[] value) {
        boolean isExpected = Arrays.equals(records.get(name), expected);
        if (isExpected) {
          records.put(name, value);
        }
        return isExpected;
      }

      @Override
      public void deleteAll() {
        records.clear();
      }
    };
  }

  private StandbyReplica claimReplica(long newEpoch) throws IOException {
    boolean isStandby =
        findRecord()
            .map(record -> record.role() == SiteRole.STANDBY || hasApplierFence())
            .orElse(site == Site.REMOTE && !isPromoted);
    if (!isStandby || (hasApplierFence() && newEpoch < epoch)) {
      throw new IOException("the plugin refuses epoch " + newEpoch);
    }
    epoch = newEpoch;
    isPromoted = false;
    return openReplica(newEpoch);
  }

  private StandbyReplica openReplica(long replicaEpoch) {
    return Reflection.newProxy(
        StandbyReplica.class,
        (proxy, method, arguments) -> {
          if (List.of("close", "getSecret").contains(method.getName())) {
            return method.getName().equals("close") ? null : "secret";
          }
          requireReachable();
          if (replicaEpoch != epoch || isPromoted) {
            throw new IOException("the session is fenced off");
          }
          switch (method.getName()) {
            case "applySettings" -> rows = parseRows((NamespaceSettings) arguments[0]);
            case "recordTarget" -> target = (StandbyCluster.Target) arguments[0];
            case "advanceMark" -> mark = Math.max(mark, (long) arguments[1]);
            // The settings of a promotion would replace the rows that the copy has.
            case "promote" -> isPromoted = true;
            case "requireProtection", "listTables" -> {}
            default -> throw new AssertionError("the model lacks " + method.getName());
          }
          return method.getName().equals("listTables") ? Set.of() : null;
        });
  }
}
