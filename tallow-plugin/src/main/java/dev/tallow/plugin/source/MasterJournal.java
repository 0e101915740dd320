package dev.tallow.plugin.source;

import static dev.tallow.plugin.source.JournalRecord.createRecord;
import static dev.tallow.plugin.source.JournalRecord.createTenantRecord;
import static org.apache.hadoop.hbase.NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR;

import dev.tallow.plugin.source.JournalRecord.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableState;
import org.apache.hadoop.hbase.master.HMaster;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.apache.hadoop.hbase.util.Bytes;

/** The active master's journal of operations. Its state belongs to the writer's thread. */
final class MasterJournal {
  static final String PROCESS_PREFIX = "master,";

  private static final long MARKER_TIMEOUT_MILLIS = 15_000;

  private final MasterServices master;
  private final MasterFence fence;
  private final RecordWriter writer;
  private final JournalWriter journal;
  private final NamespaceDirectories directories;
  private final StaleRegions staleRegions;
  private final DdlProcedures procedures;
  private final ReopeningAlters alters;
  private final OverdueProcedures overdue;
  private final Set<DdlIntent> intents = new HashSet<>();
  private final Map<DdlIntent, Long> markerDeadlines = new HashMap<>();

  /** The generations of each intent that this master began; a recovered intent's are not known. */
  private final Map<DdlIntent, List<Long>> generations = new HashMap<>();

  private final JournalLimit limit;
  private long lastNumber;

  // HBase has no other accessor of the local region. PluginLinkage checks that this one exists.
  @SuppressWarnings("RestrictedApi")
  MasterJournal(MasterServices master) throws IOException {
    this(
        master,
        new BacklogFlags.InMasterRegion(((HMaster) master).getMasterRegion()),
        MasterElection.readNamespaceVersion(master.getZooKeeper()));
  }

  MasterJournal(MasterServices master, BacklogFlags backlogFlags, long namespaceVersion)
      throws IOException {
    this.master = master;
    this.limit = new JournalLimit(master.getConfiguration());
    this.staleRegions = new StaleRegions(master);
    this.procedures = new DdlProcedures(master);
    this.alters = new ReopeningAlters(master, procedures);
    this.overdue = new OverdueProcedures(master, procedures, this::appendTableLoss);
    String process = PROCESS_PREFIX + master.getServerName();
    this.fence = new MasterFence(master.getConfiguration(), master.getServerName());
    this.writer =
        new RecordWriter(
            master.getConfiguration(),
            process,
            cause -> control -> appendLoss(control.getJournal(), "", cause),
            this::repairJournal,
            fence);
    this.directories = new NamespaceDirectories(master.getConfiguration());
    boolean loadedLate = master.isInitialized();
    boolean hasCounter =
        new ClusterFlags(master.getConfiguration()).listWriters().contains(process);
    this.journal = new JournalWriter(writer, fence, backlogFlags, process, master::isStopped);
    var unjournaled = new UnjournaledMasters(master, loadedLate && !hasCounter, namespaceVersion);
    writer.write(control -> recover(control, process, unjournaled));
  }

  /** Whether a master has let an operation proceed whose record is not in the journal yet. */
  static boolean isBacklogged(Configuration configuration) throws IOException {
    return new ClusterFlags(configuration)
        .listBacklogged().stream().anyMatch(process -> process.startsWith(PROCESS_PREFIX));
  }

  /** Whether the spool lacks a record that a master wrote, and no master has repaired that. */
  static boolean hasMissingRecords(ControlDirectory control, ClusterFlags flags)
      throws IOException {
    for (String process : flags.listWriters()) {
      // A new master may delete its predecessor's copy of the counter after the listing.
      if (process.startsWith(PROCESS_PREFIX)
          && !SpoolContinuity.isIntact(control, flags, process)
          && flags.getCounter(process).findValue().isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Records an operation that needs no intent. */
  void append(Kind kind, TableName table, byte[]... arguments) {
    JournalRecord record = createRecord(kind, table, 0, List.of(arguments));
    journal.write(control -> appendFile(control.getJournal(), List.of(record)));
  }

  /** As {@link #append}, for a record that no row depends on. A full spool drops it. */
  void appendOptional(Kind kind, TableName table, byte[]... arguments) {
    JournalRecord record = createRecord(kind, table, 0, List.of(arguments));
    journal.writeUnlessFull(control -> appendFile(control.getJournal(), List.of(record)));
  }

  /** Records an operation under an intent, without replacing the table's regions. */
  private void begin(DdlIntent intent, Kind kind, byte[] argument) {
    JournalRecord record = createRecord(kind, intent.table(), 0, List.of(argument));
    journal.write(
        control -> {
          addIntent(control.getJournal(), intent);
          appendFile(control.getJournal(), List.of(record));
        });
  }

  /** Records an operation that follows the table's regions and precedes those that open later. */
  void beginGeneration(DdlIntent intent, Kind kind, List<byte[]> arguments) {
    beginGeneration(
        intent, (files, generation) -> createRecord(kind, intent.table(), generation, arguments));
  }

  /** Records an invalidation of a table whose regions may stay open, so it follows none of them. */
  void beginInvalidation(DdlIntent intent, String cause) {
    beginGeneration(
        intent,
        (files, generation) ->
            createRecord(Kind.INVALIDATE_TABLE, intent.table(), 0, List.of(Bytes.toBytes(cause))));
  }

  /** Repeats an invalidation after the last writes that {@code region} took before it. */
  void repeatInvalidation(DdlIntent intent, String cause, RegionInfo region) {
    journal.write(
        control -> {
          for (long generation : generations.getOrDefault(intent, List.of())) {
            List<byte[]> arguments =
                List.of(
                    Bytes.toBytes(cause),
                    Bytes.toBytes(generation),
                    region.getStartKey(),
                    region.getEndKey());
            appendFile(
                control.getJournal(),
                List.of(createRecord(Kind.INVALIDATE_TABLE, intent.table(), 0, arguments)));
          }
        });
  }

  /**
   * Records a schema change. One that changes the set of families or raises their limits precedes
   * the regions that reopen. An addition follows the regions that still had a dropped family, whose
   * cells would otherwise return.
   */
  void recordAlter(DdlIntent intent, TableDescriptor previous, TableDescriptor current)
      throws IOException, ReflectiveOperationException {
    TableName table = intent.table();
    List<RegionInfo> regions =
        master.getAssignmentManager().getRegionStates().getRegionsOfTableForEnabling(table).stream()
            .filter(ServerRecorder::isProtected)
            .toList();
    RetentionChange change =
        RetentionChange.classify(previous, current, regions.size(), master.getConfiguration());
    if (change.invalidation() != null) {
      begin(intent, Kind.INVALIDATE_TABLE, Bytes.toBytes(change.invalidation()));
    }
    if (change.invalidation() != null || change.hasRaises()) {
      Set<String> openings = staleRegions.listOpenings(table);
      journal.write(control -> staleRegions.addOpenings(control.getRecords(), intent, openings));
    }
    byte[] descriptor =
        TableDescriptorBuilder.toByteArray(alters.beginAlter(intent, previous, current));
    byte[] lowered = TableDescriptorBuilder.toByteArray(current);
    if (!Arrays.equals(descriptor, lowered)) {
      journal.write(control -> alters.addDescriptor(control.getRecords(), intent, lowered));
    }
    boolean addsFamily =
        !previous.getColumnFamilyNames().containsAll(current.getColumnFamilyNames());
    boolean dropsFamily =
        !current.getColumnFamilyNames().containsAll(previous.getColumnFamilyNames());
    Kind kind = change.hasRaises() ? Kind.RAISE_LIMITS : Kind.ALTER_TABLE;
    if (kind == Kind.ALTER_TABLE && !addsFamily && !dropsFamily) {
      append(kind, table, descriptor);
      return;
    }
    beginGeneration(
        intent,
        (files, generation) -> {
          long lastDrop = addsFamily ? files.readFamilyDrop(table) : 0;
          if (dropsFamily) {
            files.writeFamilyDrop(table, generation);
          }
          List<byte[]> arguments =
              lastDrop == 0 ? List.of(descriptor) : List.of(descriptor, Bytes.toBytes(lastDrop));
          return createRecord(kind, table, generation, arguments);
        });
    long procedureId =
        master.getTableStateManager().isTableState(table, TableState.State.DISABLED)
            ? PendingRaises.NO_PROCEDURE
            : intent.procedureId();
    for (RegionInfo region : regions) {
      for (PendingRaises.Raise raise : change.listRaises(region.getEncodedName(), procedureId)) {
        journal.write(control -> control.getPendingRaises(table).addRaise(raise));
      }
    }
  }

  void recordFinishedAlters() {
    journal.write(control -> appendFinishedAlters(control.getJournal()));
  }

  /** Deletes the pending raises of a table whose regions no longer exist. */
  void clearRaises(TableName table) {
    journal.write(control -> control.getPendingRaises(table).clear());
  }

  private interface RecordFactory {
    JournalRecord createRecord(JournalFiles files, long generation) throws IOException;
  }

  /** Regions that open later get region ids above the new generation. */
  private void beginGeneration(DdlIntent intent, RecordFactory factory) {
    TableName table = intent.table();
    long now = System.currentTimeMillis();
    long minimum =
        master.getAssignmentManager().getRegionStates().getRegionsOfTable(table).stream()
            .mapToLong(region -> region.getRegionId() + 1)
            .reduce(now, Math::max);
    if (intent.procedureId() == DdlIntent.SNAPSHOT_RESTORE) {
      procedures.expectRestore(table);
    }
    boolean durable =
        journal.write(
            control -> {
              JournalFiles files = control.getJournal();
              if (!intents.contains(intent)) {
                generations.put(intent, new ArrayList<>());
              }
              addIntent(files, intent);
              long generation = Math.max(minimum, files.readGeneration(table) + 2);
              files.writeGeneration(table, generation);
              generations.getOrDefault(intent, new ArrayList<>()).add(generation);
              appendFile(files, List.of(factory.createRecord(files, generation)));
            });
    if (!durable) {
      recordLoss(table.getNamespaceAsString(), table + " changed before the journal recorded it");
    }
  }

  void markRestoreSubmitted(TableName table) {
    procedures.markRestoreSubmitted(table);
  }

  void complete(DdlIntent intent) {
    journal.write(control -> removeIntent(control, intent));
  }

  /** A standby gets no record. It is only listed, so that a drop after its activation gets one. */
  void defineNamespaces(List<NamespaceDescriptor> all) {
    List<NamespaceDescriptor> namespaces =
        all.stream()
            .filter(namespace -> !namespace.getName().equals(SYSTEM_NAMESPACE_NAME_STR))
            .toList();
    List<JournalRecord> records =
        namespaces.stream()
            .filter(namespace -> MasterRoles.isJournaled(master, namespace.getName()))
            .map(JournalRecord::createNamespaceDefinition)
            .toList();
    journal.write(
        control -> {
          for (NamespaceDescriptor namespace : namespaces) {
            long directoryId = directories.findDirectoryId(namespace.getName()).orElse(0);
            control.getJournal().addNamespace(namespace.getName(), directoryId);
          }
          if (!records.isEmpty()) {
            appendFile(control.getJournal(), records);
          }
        });
  }

  /** Records the drop of a namespace that does not exist, unless the journal has it. */
  void dropNamespace(String namespace) {
    journal.write(
        control -> {
          if (control.getJournal().hasNamespace(namespace)) {
            appendDrop(control.getJournal(), namespace);
          }
        });
  }

  /** Records the drops that a previous master did not. */
  void dropMissingNamespaces(Predicate<String> isMissing) {
    journal.write(
        control -> {
          for (String namespace : control.getJournal().listNamespaces()) {
            if (isMissing.test(namespace)) {
              appendDrop(control.getJournal(), namespace);
            }
          }
        });
  }

  void recordLoss(String tenant, String cause) {
    journal.write(control -> appendLoss(control.getJournal(), tenant, cause));
  }

  ServerSample takeSample(SampleService.Purpose purpose) throws IOException {
    return writer.callAfterWrites(
        () -> {
          ControlDirectory control = writer.openControl();
          if (purpose == SampleService.Purpose.CAPTURE) {
            writer.getContinuity().incrementCounter(control);
            // A spool that lacks only capture passes is then detected after a restart of HBase too.
            writer.getContinuity().copyCounter();
          }
          JournalFiles files = control.getJournal();
          appendFinishedAlters(files);
          Set<String> heldTenants = new TreeSet<>();
          for (DdlIntent intent : List.copyOf(intents)) {
            String tenant = intent.table().getNamespaceAsString();
            if (procedures.isRunning(intent)) {
              if (overdue.updateHold(files, intent)) {
                heldTenants.add(tenant);
              }
            } else if (awaitsStoreMarkers(control, intent)) {
              heldTenants.add(tenant);
            } else {
              if (intent.lossUnlessCompleted()) {
                appendRollback(files, intent);
              }
              removeIntent(control, intent);
            }
          }
          staleRegions.reportLosses(
              control.getRecords(),
              intents,
              (table, cause) -> appendTableLoss(files, table, cause));
          // A successor may have acknowledged operations that follow lastNumber.
          fence.checkActive();
          String server = master.getServerName().getServerName();
          return new ServerSample(
              server,
              List.of(),
              lastNumber,
              heldTenants,
              List.of(),
              HeldFiles.listFaults(),
              0,
              Set.of(),
              System.currentTimeMillis());
        });
  }

  /**
   * A region logs its marker just after it reports its opening. One that does not in time has not
   * reopened or lacks this plugin, which is a loss of its table.
   */
  private boolean awaitsStoreMarkers(ControlDirectory control, DdlIntent intent)
      throws IOException {
    if (!control.getPendingRaises(intent.table()).mayHaveRaise(intent.procedureId())) {
      return false;
    }
    long now = System.currentTimeMillis();
    if (now < markerDeadlines.computeIfAbsent(intent, key -> now + MARKER_TIMEOUT_MILLIS)) {
      return true;
    }
    String cause = "a region did not reopen after its family's limits were raised";
    appendTableLoss(control.getJournal(), intent.table(), cause);
    return false;
  }

  private void appendTableLoss(JournalFiles files, TableName table, String cause)
      throws IOException {
    appendFile(files, List.of(createRecord(Kind.LOSS, table, 0, List.of(Bytes.toBytes(cause)))));
  }

  /**
   * Cancels the intent's records if the procedure is known to have failed; otherwise it is a loss.
   */
  private void appendRollback(JournalFiles files, DdlIntent intent) throws IOException {
    List<byte[]> arguments = new ArrayList<>();
    arguments.add(Bytes.toBytes("an operation on " + intent.table() + " rolled back"));
    Procedure<?> result =
        master.getMasterProcedureExecutor().getResultOrProcedure(intent.procedureId());
    if (result != null && result.isFailed()) {
      generations
          .getOrDefault(intent, List.of())
          .forEach(generation -> arguments.add(Bytes.toBytes(generation)));
    }
    appendFile(files, List.of(createRecord(Kind.LOSS, intent.table(), 0, arguments)));
  }

  /**
   * Ends the tenants whose drop the spool may have lost, so that a later namespace of the same name
   * inherits no backups. All others get a gap.
   */
  private void repairJournal(ControlDirectory control) throws IOException {
    JournalFiles files = control.getJournal();
    appendLoss(files, "", SpoolContinuity.LOSS_CAUSE);
    Set<String> existing = directories.listNamespaces();
    for (String namespace : files.listNamespaces()) {
      long definedId = files.readDirectoryId(namespace);
      if (!existing.contains(namespace)
          || (definedId != 0 && definedId != directories.findDirectoryId(namespace).orElse(0))) {
        appendDrop(files, namespace);
      }
    }
    for (String namespace : existing) {
      files.addNamespace(namespace, directories.findDirectoryId(namespace).orElse(0));
    }
    for (DdlIntent intent : intents) {
      files.addIntent(intent.formatName());
    }
  }

  private void recover(ControlDirectory control, String process, UnjournaledMasters unjournaled)
      throws IOException {
    control.abortFormerMasters();
    JournalFiles files = control.getJournal();
    lastNumber = files.listNumbers().stream().reduce(0L, Math::max);
    files.listIntents().forEach(name -> intents.add(DdlIntent.parse(name)));
    staleRegions.loadRecords(control.getRecords());
    alters.loadRecords(control.getRecords());
    overdue.loadMarkers(files);
    ClusterFlags flags = new ClusterFlags(master.getConfiguration());
    if (hasMissingRecords(control, flags)) {
      control.recordReset();
      repairJournal(control);
    } else if (lastNumber > 0) {
      appendFile(
          files, files.listNamespaces().stream().map(JournalRecord::createMasterStart).toList());
    }
    unjournaled.reportLosses(control, flags, cause -> appendLoss(files, "", cause));
    for (String previous : flags.listWriters()) {
      // Its counter in the spool stays: a master that was only paused would report that as a loss.
      if (previous.startsWith(PROCESS_PREFIX) && !previous.equals(process)) {
        flags.getCounter(previous).delete();
      }
    }
    journal.reportBackloggedPredecessors(flags, cause -> appendLoss(files, "", cause));
  }

  private void addIntent(JournalFiles files, DdlIntent intent) throws IOException {
    intents.add(intent);
    files.addIntent(intent.formatName());
  }

  private void removeIntent(ControlDirectory control, DdlIntent intent) throws IOException {
    staleRegions.completeIntent(control.getRecords(), intent);
    overdue.completeIntent(control.getJournal(), intent);
    control.getJournal().removeIntent(intent.formatName());
    intents.remove(intent);
    generations.remove(intent);
    markerDeadlines.remove(intent);
  }

  private void appendLoss(JournalFiles files, String tenant, String cause) throws IOException {
    appendFile(
        files, List.of(createTenantRecord(Kind.LOSS, tenant, List.of(Bytes.toBytes(cause)))));
  }

  private void appendDrop(JournalFiles files, String namespace) throws IOException {
    appendFile(files, List.of(createTenantRecord(Kind.DROP_NAMESPACE, namespace, List.of())));
    files.removeNamespace(namespace);
  }

  private void appendFinishedAlters(JournalFiles files) throws IOException {
    alters.appendFinished(
        files.getRecords(),
        (kind, table, argument) ->
            writeFile(files, List.of(createRecord(kind, table, 0, List.of(argument)))));
  }

  private void appendFile(JournalFiles files, List<JournalRecord> records) throws IOException {
    appendFinishedAlters(files);
    writeFile(files, records);
  }

  private void writeFile(JournalFiles files, List<JournalRecord> records) throws IOException {
    List<JournalRecord> content = limit.omitExcess(files, records);
    while (!files.createFile(lastNumber + 1, content)) {
      lastNumber++;
    }
    lastNumber++;
  }
}
