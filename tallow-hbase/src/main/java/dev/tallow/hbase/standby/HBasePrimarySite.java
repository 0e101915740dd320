package dev.tallow.hbase.standby;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceTables;
import dev.tallow.plugin.NamespaceRole;
import dev.tallow.plugin.source.RegionRoles;
import dev.tallow.plugin.source.RoleService;
import dev.tallow.plugin.source.StoredSequenceIds;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.primary.PrimarySite;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.exceptions.UnknownProtocolException;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The site records of either site's HBase. See {@link PrimarySite}. Thread-safe. */
public final class HBasePrimarySite implements Closeable {
  private static final String RPC_TIMEOUT_MILLIS = "10000";
  private static final Duration REOPEN_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MILLIS = 25;

  /** Has short timeouts, because a caller's drain has a deadline. */
  private final HBaseSite rpcSite;

  /** Has at most two threads for each running {@link #readState}; idle ones exit. */
  private final ExecutorService readExecutor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("site-read-%d").build());

  public HBasePrimarySite(HBaseSite site) {

    this.rpcSite =
        site.deriveSite(
            Map.of(
                HConstants.HBASE_RPC_TIMEOUT_KEY, RPC_TIMEOUT_MILLIS,
                HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, RPC_TIMEOUT_MILLIS,
                HConstants.HBASE_CLIENT_RETRIES_NUMBER, "3"),
            Map.of());
  }

  /** A primary costs one RPC. The clock's time is zero unless all RegionServers answer. */
  public PrimarySite.State readState(TenantId tenant) throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      RoleService.State state = readRecord(admin, tenant.name());
      String text = Strings.emptyToNull(state.text());
      if (NamespaceRole.parse(state.text()).kind() != NamespaceRole.Kind.STANDBY) {
        return new PrimarySite.State(
            text, state.masterStartTime(), state.isApplied(), 0, 0, Set.of());
      }
      // Each of the three may cross the link while writes are stopped.
      Future<Long> clockTime =
          IoFutures.call(() -> readClockTime(admin, tenant.name(), state), readExecutor);
      Future<Set<String>> tables =
          IoFutures.call(() -> listVersionOrderedTables(admin, tenant.name()), readExecutor);
      return new PrimarySite.State(
          text,
          state.masterStartTime(),
          state.isApplied(),
          StandbyMarks.read(rpcSite.getConnection(), tenant, 0).getMark(),
          IoFutures.getResult(clockTime),
          IoFutures.getResult(tables));
    }
  }

  /** See {@link PrimarySite#readBounds}. Table hbase:meta has disabled regions too. */
  public PrimarySite.StoredBounds readBounds(String namespace) throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      Future<NamespaceDescriptor> descriptor =
          IoFutures.call(() -> admin.getNamespaceDescriptor(namespace), readExecutor);
      List<List<HRegionLocation>> locations =
          IoFutures.mapAll(NamespaceTables.listNames(admin, namespace), this::listLocations);
      Map<String, String> properties = IoFutures.getResult(descriptor).getConfiguration();
      // A former standby's region passes this id only after its opening.
      long purgedId =
          Long.parseLong(properties.getOrDefault(Fence.PURGED_SEQUENCE_ID_PROPERTY, "0"));
      List<HRegionLocation> primaries =
          locations.stream()
              .flatMap(List::stream)
              // A secondary replica of a disabled table can lack a location.
              .filter(Objects::nonNull)
              .filter(location -> RegionReplicaUtil.isDefaultReplica(location.getRegion()))
              .toList();
      return new PrimarySite.StoredBounds(
          IoFutures.mapAll(primaries, location -> readSequenceId(admin, location)).stream()
              .reduce(purgedId, Math::max),
          Long.parseLong(properties.getOrDefault(Fence.STALE_TIMESTAMP_PROPERTY, "-1")));
    }
  }

  /** A region has no recorded id if it has not opened since a snapshot was restored into it. */
  private static long readSequenceId(Admin admin, HRegionLocation location) throws IOException {
    return location.getSeqNum() == HConstants.NO_SEQNUM
        ? StoredSequenceIds.readMaximum(admin.coprocessorService(), location.getRegion())
        : location.getSeqNum();
  }

  private List<HRegionLocation> listLocations(TableName table) throws IOException {
    try (RegionLocator locator = rpcSite.getConnection().getRegionLocator(table)) {
      return locator.getAllRegionLocations();
    }
  }

  /** Lists the namespaces that have a record at the site, in one RPC. */
  public Set<String> listNamespaces() throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      return RoleService.listNamespaces(admin.coprocessorService());
    } catch (IOException e) {
      if (explainFailure("the master", e) instanceof MissingPluginException) {
        return Set.of();
      }
      throw e;
    }
  }

  /** Returns the site's record, if it has one. Its tag is not checked. */
  public Optional<SiteRecord> findRecord(String namespace) throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      return SiteRecord.tryParse(readRecord(admin, namespace).text());
    } catch (MissingPluginException e) {
      return Optional.empty();
    }
  }

  /**
   * See {@link PrimarySite#applyRecord}. A null {@code text} removes the record. The regions may
   * still be opening afterwards, and those of a new standby stay fenced until {@link
   * #reopenAsStandby}.
   */
  public void applyRecord(TenantId tenant, PrimarySite.State expected, @Nullable String text)
      throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      RoleService service = new RoleService(admin.coprocessorService(), tenant.name());
      RoleService.State state =
          service.replaceRecord(
              Strings.nullToEmpty(expected.recordText()),
              expected.masterStartTime(),
              Strings.nullToEmpty(text));
      if (!state.text().equals(Strings.nullToEmpty(text))) {
        throw createConflict(tenant.name());
      }
      if (!state.isApplied()) {
        reopenRegions(admin, service, state, NamespaceRole::toleratesOpening);
        service.markApplied(state);
      }
    }
  }

  /** If the site is the standby of {@code namespace}, lets an applier write to all its regions. */
  public void reopenAsStandby(String namespace) throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      RoleService.State state = readRecord(admin, namespace);
      if (NamespaceRole.parse(state.text()).kind() == NamespaceRole.Kind.STANDBY) {
        RoleService service = new RoleService(admin.coprocessorService(), namespace);
        reopenRegions(admin, service, state, NamespaceRole::matchesOpening);
      }
    }
  }

  /**
   * Shortens the next {@link #applyRecord}, for which the regions flush as they close. It asks each
   * region, because the master repeats the flush of a read-only table for ever.
   */
  public void flushTables(TenantId tenant) throws IOException {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      List<RegionInfo> regions = new ArrayList<>();
      for (TableName table : NamespaceTables.listNames(admin, tenant.name())) {
        if (admin.isTableEnabled(table)) {
          regions.addAll(admin.getRegions(table));
        }
      }
      regions.removeIf(region -> region.getReplicaId() != RegionInfo.DEFAULT_REPLICA_ID);
      IoFutures.mapAll(regions, region -> tryFlushRegion(admin, region));
    }
  }

  private static boolean tryFlushRegion(Admin admin, RegionInfo region) {
    try {
      admin.flushRegion(region.getRegionName());
      return true;
    } catch (IOException | IllegalArgumentException e) {
      LoggerFactory.getLogger(HBasePrimarySite.class)
          .info("region {} flushes when it closes: {}", region.getEncodedName(), e.toString());
      return false;
    }
  }

  /**
   * Returns once every region whose role fails {@code isAcceptable} has closed. A server that has
   * lost its session may acknowledge writes until its WALs are recovered, so a read-only role also
   * waits for that.
   */
  private static void reopenRegions(
      Admin admin,
      RoleService service,
      RoleService.State initial,
      BiPredicate<NamespaceRole, NamespaceRole> isAcceptable)
      throws IOException {
    NamespaceRole role = NamespaceRole.parse(initial.text());
    boolean mustDrain = !initial.isApplied() && !role.admitsClients();
    long deadline = System.nanoTime() + REOPEN_TIMEOUT.toNanos();
    for (RoleService.State state = initial; ; ) {
      List<RegionInfo> regions =
          requestReports(admin, service.namespace(), state).stream()
              .flatMap(report -> report.openings().stream())
              .filter(opening -> opening.role() == null || !isAcceptable.test(role, opening.role()))
              .map(RegionRoles.Opening::region)
              .toList();
      if (regions.isEmpty()
          && !(mustDrain && (state.hasRunningDdl() || state.hasCrashedServer()))) {
        return;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "namespace %s has not taken role %s within %d s: %d regions have not closed, running DDL=%b, server recovery=%b"
                .formatted(
                    service.namespace(),
                    role.kind(),
                    REOPEN_TIMEOUT.toSeconds(),
                    regions.size(),
                    state.hasRunningDdl(),
                    state.hasCrashedServer()));
      }
      state = service.reopenRegions(regions);
      if (!state.text().equals(initial.text())
          || state.masterStartTime() != initial.masterStartTime()) {
        throw createConflict(service.namespace());
      }
      waitForNextPoll(regions.size());
    }
  }

  /** The cost of a poll grows with the regions. */
  private static void waitForNextPoll(int regionCount) throws InterruptedIOException {
    try {
      Thread.sleep(POLL_INTERVAL_MILLIS + regionCount / 4);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while regions reopen");
    }
  }

  private static List<RegionRoles.Report> requestReports(
      Admin admin, String namespace, RoleService.State state) throws IOException {
    return IoFutures.mapAll(
        state.servers(),
        server -> {
          RegionRoles.Report report;
          try {
            report =
                RegionRoles.requestReport(
                    admin.coprocessorService(ServerName.valueOf(server)), namespace);
          } catch (IOException e) {
            throw explainFailure(server, e);
          }
          if (!report.server().equals(server)) {
            throw new IOException(server + " was replaced, and the master has not recovered it");
          }
          return report;
        });
  }

  /** Returns zero unless the master and all RegionServers answer. */
  long readClockTime(String namespace) {
    try (Admin admin = rpcSite.getConnection().getAdmin()) {
      return readClockTime(admin, namespace, readRecord(admin, namespace));
    } catch (IOException e) {
      return 0;
    }
  }

  private static long readClockTime(Admin admin, String namespace, RoleService.State state) {
    try {
      return requestReports(admin, namespace, state).stream()
          .mapToLong(RegionRoles.Report::clockTime)
          .min()
          .orElse(0);
    } catch (IOException e) {
      return 0;
    }
  }

  private static RoleService.State readRecord(Admin admin, String namespace) throws IOException {
    try {
      return new RoleService(admin.coprocessorService(), namespace).readState();
    } catch (IOException e) {
      throw explainFailure("the master", e);
    }
  }

  private static Set<String> listVersionOrderedTables(Admin admin, String namespace)
      throws IOException {
    try {
      return admin.listTableDescriptorsByNamespace(Bytes.toBytes(namespace)).stream()
          .filter(
              table ->
                  Stream.of(table.getColumnFamilies())
                      .anyMatch(ColumnFamilyDescriptor::isNewVersionBehavior))
          .map(table -> table.getTableName().getQualifierAsString())
          .collect(Collectors.toSet());
    } catch (NamespaceNotFoundException e) {
      return Set.of();
    }
  }

  private static IOException explainFailure(String server, IOException failure) {
    return Throwables.getCausalChain(failure).stream()
            .anyMatch(UnknownProtocolException.class::isInstance)
        ? new MissingPluginException(server, failure)
        : failure;
  }

  private static IOException createConflict(String namespace) {
    return new IOException(
        "the site record of namespace " + namespace + " changed, or the master restarted");
  }

  /** A server has an earlier plugin, or only the coprocessors that a backup needs. */
  public static final class MissingPluginException extends IOException {
    private static final long serialVersionUID = 1;

    private MissingPluginException(String server, IOException cause) {
      super(
          server
              + " lacks the standby coprocessors of this release, which a switchover needs at both sites; set the properties that 'tallow check' prints, and restart HBase",
          cause);
    }
  }

  @Override
  public void close() throws IOException {
    readExecutor.shutdown();
    rpcSite.close();
  }
}
