package dev.tallow.source.capture;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source cluster's write-ahead logs. Each server has one or more streams, each a sequence of
 * files, and each region epoch writes to one stream. The master's journal of operations appears as
 * one more server. Implementations are thread-safe.
 */
public interface WalSource {
  /**
   * Lists every server that may have entries beyond its released positions, live or dead. A server
   * that wrote an entry before this call is included unless it was retired.
   */
  Set<String> listServers() throws IOException;

  /**
   * Whether {@code server} is the master's journal. Its entries have no cells, and a later one can
   * cancel an earlier one.
   */
  default boolean isJournal(String server) {
    return false;
  }

  /** Lists the namespaces that exist now, without {@code hbase}. */
  Set<String> listTenants() throws IOException;

  /** Whether the namespace exists now. */
  default boolean hasTenant(String tenant) throws IOException {
    return listTenants().contains(tenant);
  }

  /** Returns a number that differs for each lifetime of the namespace; empty if there is none. */
  default OptionalLong findNamespaceId(String tenant) throws IOException {
    return OptionalLong.empty();
  }

  /** Returns the incarnation that {@link #recordTenantId} stored for {@code namespaceId}. */
  default OptionalLong findIncarnation(String tenant, long namespaceId) throws IOException {
    return OptionalLong.empty();
  }

  /**
   * Lists the names for which {@link #recordTenantId} stored an id, dropped namespaces included.
   */
  default Set<String> listRecordedTenants() throws IOException {
    return Set.of();
  }

  /** Returns the greatest incarnation that {@link #recordTenantId} stored for {@code tenant}. */
  default OptionalLong findLastIncarnation(String tenant) throws IOException {
    return OptionalLong.empty();
  }

  /** Stores the id of the namespace's lifetime {@code namespaceId} outside the spool. */
  default void recordTenantId(TenantId tenant, long namespaceId) throws IOException {}

  /** Whether {@link #recordShippedDrop} stored {@code tenant}, or a later id of its name. */
  default boolean isDropShipped(TenantId tenant) throws IOException {
    return false;
  }

  /** Stores outside the spool that the remote site has the tenant's log up to its drop. */
  default void recordShippedDrop(TenantId tenant) throws IOException {}

  /** Returns the mode that {@link #recordMode} last stored for {@code tenant}. */
  default Optional<SpoolState.Mode> findMode(TenantId tenant) throws IOException {
    return Optional.empty();
  }

  /** Returns a number that changes with each recorded mode, by the text of the tenant's id. */
  default Map<String, Long> listModeVersions() throws IOException {
    return Map.of();
  }

  /** Stores the tenant's mode outside the spool. */
  default void recordMode(TenantId tenant, SpoolState.Mode mode) throws IOException {}

  /**
   * Returns how far the server's streams are durable. The result covers every change acknowledged
   * before this call.
   *
   * @throws IOException if that is unknown now: the server does not answer, or its WALs await
   *     recovery
   */
  Sample sample(String server) throws IOException;

  /**
   * As {@link #sample(String)}, for a pass whose base has {@code committedCount} samples of the
   * server. The caller must treat a {@link Sample#greatestCount} above it as a rollback. If the
   * server does not answer, the result may be {@link Sample#stored}.
   */
  default Sample sampleForPass(String server, long committedCount) throws IOException {
    return sample(server);
  }

  /**
   * Compares {@code time}, which the caller has just read from its clock, with the site's clocks.
   *
   * @throws IOException if they contradict it, so that it must not become a commit time
   */
  default void verifyTime(long time) throws IOException {}

  /**
   * Reads the clock that defines commit times, without using storage. Empty if there is none, so
   * that the caller's own clock counts.
   */
  default Optional<ClockReading> readReferenceClock() throws IOException {
    return Optional.empty();
  }

  /** Whether the master has answered this process, so that no call has to connect to HBase. */
  default boolean hasReachedMaster() {
    return false;
  }

  /** Lists the tenants that may have had a region on the server before this call. */
  Set<String> listTenantsOn(String server) throws IOException;

  /**
   * Reads entries after {@code from}, up to {@code end} or about {@code maxBytes} of WAL. After a
   * stream failure, HBase writes unacknowledged entries again, so an entry may appear twice.
   */
  Read read(String server, String stream, WalPosition from, WalPosition end, long maxBytes)
      throws IOException;

  /** As above, but ends before a large entry that {@code admission} refuses. */
  default Read read(
      String server,
      String stream,
      WalPosition from,
      WalPosition end,
      long maxBytes,
      Admission admission)
      throws IOException {
    return read(server, stream, from, end, maxBytes);
  }

  /**
   * As {@link #read}, for entries that were read before, up to a position that a read returned. If
   * the WAL has lost some of them, it returns the others and reaches the end.
   */
  default Read reread(
      String server,
      String stream,
      WalPosition from,
      WalPosition end,
      long maxBytes,
      Admission admission)
      throws IOException {
    return read(server, stream, from, end, maxBytes, admission);
  }

  /** Whether a stream that is read up to {@code position} is known to be read up to {@code end}. */
  default boolean hasReached(WalPosition position, WalPosition end) {
    return position.file().equals(end.file()) && position.offset() >= end.offset();
  }

  /** Reads the cells of a bulk load in order, with the sequence id that HBase orders them by. */
  CellCursor readBulkLoad(String reference) throws IOException;

  /** Reads the cells of a store's files that {@code change} uncovers at {@code ttlTime}. */
  CellCursor readUncoveredCells(String reference, Operation.UncoverCells change, long ttlTime)
      throws IOException;

  /** Ends the hold on the files of a bulk load or a store. */
  void releaseBulkLoad(String reference) throws IOException;

  /** Ends the hold on the server's WALs before these durably captured positions, by stream. */
  void release(String server, Map<String, WalPosition> positions) throws IOException;

  /** Forgets a finished server whose streams are durably captured to their ends. */
  void retire(String server) throws IOException;

  /** Bounds the entries that a process decodes at once. */
  @FunctionalInterface
  interface Admission {
    Admission UNLIMITED = () -> true;

    /** Returns whether the read may decode entries of several megabytes. It may block. */
    boolean admitLargeEntry();

    /** Returns the most heap that one entry may need. A larger one is a loss of its table. */
    default long getMaxEntryHeapBytes() {
      return Runtime.getRuntime().maxMemory() / 4 * 3;
    }
  }

  /**
   * A server's durable positions.
   *
   * @param ends by stream
   * @param finished whether the server is dead and {@code ends} are final
   * @param heldTenants tenants that the sample is incomplete for, such as those with a bulk load
   *     whose outcome is unknown; their resolved time must not advance
   * @param losses changes since the server started that no stream holds. A loss is reported by
   *     every later sample, under the same id.
   * @param excludedTenants tenants whose changes the server does not log completely at present
   * @param clock the clock of the entries' write times; null if the server is dead or reports none
   * @param greatestCount the greatest {@code committedCount} that the server has received, or zero
   * @param stored whether the server did not answer, and storage proves the sample. An end may then
   *     include entries that were never acknowledged, and a later sample's end may precede it. A
   *     read up to such an end fails instead of reporting a loss.
   */
  record Sample(
      Map<String, WalPosition> ends,
      boolean finished,
      Set<String> heldTenants,
      List<Loss> losses,
      Set<String> excludedTenants,
      @Nullable ClockReading clock,
      long greatestCount,
      boolean stored) {
    public Sample(
        Map<String, WalPosition> ends,
        boolean finished,
        Set<String> heldTenants,
        List<Loss> losses,
        Set<String> excludedTenants,
        @Nullable ClockReading clock,
        long greatestCount) {
      this(ends, finished, heldTenants, losses, excludedTenants, clock, greatestCount, false);
    }

    public Sample(
        Map<String, WalPosition> ends,
        boolean finished,
        Set<String> heldTenants,
        List<Loss> losses) {
      this(ends, finished, heldTenants, losses, Set.of(), null, 0);
    }

    public static Sample createStored(
        Map<String, WalPosition> ends,
        Set<String> heldTenants,
        List<Loss> losses,
        Set<String> excludedTenants) {
      return new Sample(ends, false, heldTenants, losses, excludedTenants, null, 0, true);
    }

    /** Returns this sample with {@code tenants} held too. */
    public Sample withHeldTenants(Set<String> tenants) {
      Set<String> held = new TreeSet<>(heldTenants);
      held.addAll(tenants);
      return new Sample(
          ends, finished, held, losses, excludedTenants, clock, greatestCount, stored);
    }

    Sample withLoss(Loss loss) {
      List<Loss> extended = Stream.concat(losses.stream(), Stream.of(loss)).toList();
      return new Sample(
          ends, finished, heldTenants, extended, excludedTenants, clock, greatestCount, stored);
    }
  }

  /** A process's clock, in epoch milliseconds, when it began and when it ended its reply. */
  record ClockReading(long startTime, long endTime) {}

  /**
   * The result of a read.
   *
   * @param walBytes bytes of WAL consumed
   * @param losses entries that were skipped because their file is gone, shortened or damaged
   * @param clockStepsMillis the steps of the server's clock that it logged with these entries
   */
  record Read(
      List<WalEntry> entries,
      WalPosition next,
      boolean reachedEnd,
      long walBytes,
      List<Loss> losses,
      List<Long> clockStepsMillis) {
    public Read(
        List<WalEntry> entries,
        WalPosition next,
        boolean reachedEnd,
        long walBytes,
        List<Loss> losses) {
      this(entries, next, reachedEnd, walBytes, losses, List.of());
    }
  }

  /**
   * Changes of {@code tenants} that cannot be captured, all made before the loss was reported.
   *
   * @param table the only table that they concern; null for all
   * @param followsEntries whether they follow every entry of the stream whose read reports them, so
   *     that cuts up to its last entry are complete
   */
  record Loss(
      String id, Set<String> tenants, Gap gap, @Nullable String table, boolean followsEntries) {
    public Loss(String id, Set<String> tenants, Gap gap, @Nullable String table) {
      this(id, tenants, gap, table, false);
    }

    public Loss(String id, Set<String> tenants, Gap gap) {
      this(id, tenants, gap, null);
    }
  }

  default SiteRecords getSiteRecords() {
    return SiteRecords.NONE;
  }
}
