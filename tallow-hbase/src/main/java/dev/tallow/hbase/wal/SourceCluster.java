package dev.tallow.hbase.wal;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Gap;
import dev.tallow.plugin.source.ClusterFlags;
import dev.tallow.plugin.source.ControlDirectory;
import dev.tallow.plugin.source.LossRecord;
import dev.tallow.plugin.source.NamespaceDirectories;
import dev.tallow.plugin.source.ProcessMarkers;
import dev.tallow.plugin.source.ServerRecords;
import dev.tallow.plugin.source.SpoolContinuity;
import dev.tallow.plugin.source.StoreMarker;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalLinks;
import dev.tallow.source.capture.WalSource.Loss;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;

/** The source cluster's files that capture reads. */
record SourceCluster(
    Configuration configuration,
    ControlDirectory control,
    ClusterFlags flags,
    ProcessMarkers processes,
    NamespaceDirectories namespaces,
    WalDirectories wals,
    BulkLoadFiles loads) {

  /** Covers the end of a roll, and a spool whose NameNode has another clock. */
  private static final long CAPTURE_START_MARGIN_MILLIS = 30_000;

  static SourceCluster open(Configuration configuration, URI spool) throws IOException {
    return new SourceCluster(
        configuration,
        new ControlDirectory(spool, configuration),
        new ClusterFlags(configuration),
        new ProcessMarkers(configuration),
        new NamespaceDirectories(configuration),
        new WalDirectories(configuration),
        new BulkLoadFiles(configuration));
  }

  static Loss createLoss(String id, Set<String> tenants, String message) {
    return new Loss(id, tenants, new Gap(Gap.Cause.CAPTURE_LOSS, message));
  }

  static Loss createTableLoss(String id, TableName table, String message) {
    return new Loss(
        id,
        Set.of(table.getNamespaceAsString()),
        new Gap(Gap.Cause.CAPTURE_LOSS, message),
        table.getQualifierAsString());
  }

  /** Includes dropped namespaces, because capture may not have reached their drops. */
  Set<String> listTenants() throws IOException {
    Set<String> tenants = new TreeSet<>(namespaces.listNamespaces());
    tenants.addAll(namespaces.listRecordedNamespaces());
    return tenants;
  }

  /** Whether the master has not fenced the server. */
  boolean isLive(String server) throws IOException {
    return wals.hasDirectory(server) && !wasFenced(server);
  }

  /**
   * A server that resumes after its fencing creates its directory again if it starts another WAL,
   * as for hbase:meta or with the multiwal provider. It cannot acknowledge writes any more.
   */
  boolean wasFenced(String server) throws IOException {
    return wals.hasSplittingDirectory(server)
        || flags.getWalLinks(server).listMarkers().lengths().stream()
            .anyMatch(length -> length.kind() == WalLinks.LengthKind.RECOVERED);
  }

  /** Without complete presence records, the answer is every tenant. */
  Set<String> listTenantsOn(String server) throws IOException {
    ServerRecords records = control.getServer(server);
    return records.isCovered()
            && !flags.listBacklogged().contains(server)
            && SpoolContinuity.isIntact(control, flags, server)
        ? records.listTenants()
        : listTenants();
  }

  Loss convertLoss(LossRecord loss) throws IOException {
    return new Loss(
        loss.id(),
        loss.tenants().isEmpty() ? listTenantsOn(loss.server()) : loss.tenants(),
        new Gap(loss.isInclusion() ? Gap.Cause.OPERATOR : Gap.Cause.CAPTURE_LOSS, loss.message()),
        loss.findTable().orElse(null));
  }

  /** Whether capture began after {@code time}. A spool that was reset since then proves nothing. */
  private boolean precedesCapture(long time) throws IOException {
    return time < control.findAttachTime().orElse(0)
        && SpoolContinuity.findResetSince(control, flags, time).isEmpty();
  }

  /**
   * Whether the closed {@code file} got its last entry before capture began, so no cut needs it.
   */
  boolean endsBeforeCapture(WalFileName file, WalChain chain) throws IOException {
    if (!precedesCapture(file.number())) {
      return false;
    }
    Optional<WalFileName> successor = chain.findNextFile(file);
    long endTime =
        successor.isEmpty()
            ? wals.getLastWriteBound(file)
            : flags.getWalLinks(file.server()).findLinkTime(successor.get()).orElse(Long.MAX_VALUE);
    return endTime < control.findAttachTime().orElse(0) - CAPTURE_START_MARGIN_MILLIS;
  }

  /**
   * Whether the WAL cleaner released {@code file} before capture began, so that no cut needs it.
   * Only then does the cleaner delete a hold marker, and it keeps the link of a stream's first
   * file.
   */
  boolean wasReleasedBeforeCapture(WalFileName file) throws IOException {
    return precedesCapture(file.number())
        && flags.getWalLinks(file.server()).listLinks().contains(new WalLinks.Link(file, null))
        && !control.getServer(file.server()).listWalFiles().contains(file)
        && control.findLoss(file.toString()).isEmpty()
        && control.getServer(file.server()).isCovered()
        && SpoolContinuity.isIntact(control, flags, file.server());
  }

  /**
   * Whether the plugin did not hold a bulk-loaded file, as for an excluded namespace or before
   * capture began. Its absence then says nothing about later entries.
   */
  boolean isUnheldLoadedFile(String fileName, long loadTime) throws IOException {
    return control.findLoadedFileTenant(fileName).isEmpty()
        && control.findLoss(fileName).isEmpty()
        && SpoolContinuity.findResetSince(control, flags, loadTime).isEmpty();
  }

  /** {@code holdTime} is when the plugin began to hold the file. */
  Loss describeMissingFile(String fileName, long holdTime, Set<String> tenants) throws IOException {
    Optional<LossRecord> breach = control.findLoss(fileName);
    if (breach.isPresent()) {
      return new Loss(fileName, tenants, new Gap(Gap.Cause.CAP_BREACH, breach.get().message()));
    }
    String file = WalFileName.describeFile(fileName);
    // An older spool lacks later holds, and its cursors precede files that were released.
    String message =
        SpoolContinuity.findResetSince(control, flags, holdTime)
            .map(reset -> file + " was no longer held: " + reset)
            .orElse(file + " was deleted before capture; run tallow check");
    return createLoss(fileName, tenants, message);
  }

  /**
   * A cap breach is the tenant's, as in the cleaner's loss record; any other loss is the table's.
   */
  Loss describeMissingFile(String fileName, long holdTime, TableName table) throws IOException {
    Loss loss = describeMissingFile(fileName, holdTime, Set.of(table.getNamespaceAsString()));
    return loss.gap().cause() == Gap.Cause.CAP_BREACH
        ? loss
        : createTableLoss(fileName, table, loss.gap().message());
  }

  /** An older spool can have unsealed references to files that were sealed and released. */
  CellCursor openBulkLoad(BulkLoadReference load) throws IOException {
    try {
      return loads.openCursor(load);
    } catch (FileNotFoundException e) {
      Optional<String> reset = SpoolContinuity.findResetSince(control, flags, 0);
      if (reset.isEmpty()) {
        throw e;
      }
      throw new FileNotFoundException(
          "%s is missing, and %s"
              .formatted(loads.findMissingFile(load).orElse("a file"), reset.get()));
    }
  }

  void releaseBulkLoad(BulkLoadReference load) throws IOException {
    for (String name : load.listFileNames()) {
      control.releaseLoadedFile(StoreMarker.resolveFileName(name));
    }
  }
}
