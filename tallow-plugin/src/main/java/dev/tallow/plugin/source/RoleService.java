package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import dev.tallow.plugin.RunningDdl;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseIOException;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.ServerManager;
import org.apache.hadoop.hbase.master.assignment.AssignmentManager;
import org.apache.hadoop.hbase.master.assignment.RegionStateNode;
import org.apache.hadoop.hbase.master.assignment.TransitRegionStateProcedure;
import org.apache.hadoop.hbase.master.procedure.ServerCrashProcedure;
import org.slf4j.LoggerFactory;

/**
 * The master RPC that reads and replaces a namespace's site record, and reopens its regions. No
 * call waits, and each returns the {@link State} after it. HBase requires the ADMIN permission.
 */
public record RoleService(CoprocessorRpcChannel channel, String namespace) {
  private static final BinaryRpc RPC = new BinaryRpc("TallowRoles", "Call");
  private static final BinaryRpc LIST_RPC = new BinaryRpc("TallowRoleList", "ListNamespaces");

  private enum Action {
    READ,
    REPLACE,
    REOPEN,
    MARK_APPLIED
  }

  /**
   * A namespace at one site. The fields after {@code isApplied} are read after the record.
   *
   * @param text empty if the namespace has no record, or does not exist
   * @param servers the live RegionServers
   * @param hasCrashedServer whether the master is still recovering a server, which may be running
   */
  public record State(
      String text,
      boolean isApplied,
      long masterStartTime,
      boolean hasRunningDdl,
      Set<String> servers,
      boolean hasCrashedServer) {}

  public State readState() throws IOException {
    return sendRequest(Action.READ, output -> {});
  }

  /** Throws unless the record is {@code expectedText} and the master began at the given time. */
  public State replaceRecord(String expectedText, long masterStartTime, String text)
      throws IOException {
    return sendRequest(
        Action.REPLACE,
        output -> {
          output.writeLong(masterStartTime);
          output.writeUTF(expectedText);
          output.writeUTF(text);
        });
  }

  /** Starts to reopen those of {@code regions} that are open and not in transition. */
  public State reopenRegions(List<RegionInfo> regions) throws IOException {
    return sendRequest(
        Action.REOPEN,
        output -> {
          output.writeInt(regions.size());
          for (RegionInfo region : regions) {
            RecordCodec.writeBytes(output, RegionInfo.toByteArray(region));
          }
        });
  }

  /** Throws unless the record and the master are those of {@code expected}. */
  public State markApplied(State expected) throws IOException {
    return sendRequest(
        Action.MARK_APPLIED,
        output -> {
          output.writeLong(expected.masterStartTime());
          output.writeUTF(expected.text());
        });
  }

  private State sendRequest(Action action, RecordCodec.Encoder arguments) throws IOException {
    byte[] request =
        RecordCodec.encode(
            output -> {
              output.writeUTF(namespace);
              output.writeUTF(action.name());
              arguments.write(output);
            });
    return RecordCodec.decode(
        RPC.sendRequest(channel, request),
        input ->
            new State(
                input.readUTF(),
                input.readBoolean(),
                input.readLong(),
                input.readBoolean(),
                RecordCodec.readStrings(input),
                input.readBoolean()));
  }

  /** HBase registers a coprocessor's services before it supplies {@code master}. */
  public static List<Service> createServices(Supplier<MasterServices> master) {
    return List.of(
        RPC.createService(
            request -> RecordCodec.decode(request, input -> handleRequest(master.get(), input))),
        StoredSequenceIds.createService(master),
        LIST_RPC.createService(
            request -> {
              Set<String> namespaces = MasterRoles.getInstance(master.get()).listNamespaces();
              return RecordCodec.encode(output -> RecordCodec.writeStrings(output, namespaces));
            }));
  }

  /** Lists the namespaces with a record, from the master's memory. */
  public static Set<String> listNamespaces(CoprocessorRpcChannel channel) throws IOException {
    return RecordCodec.decode(LIST_RPC.sendRequest(channel, new byte[0]), RecordCodec::readStrings);
  }

  private static byte[] handleRequest(MasterServices master, DataInputStream input)
      throws IOException {
    String namespace = input.readUTF();
    Action action = Action.valueOf(input.readUTF());
    MasterRoles roles = MasterRoles.getInstance(master);
    // A rebuilt site gets its record before an applier creates the namespace.
    switch (action) {
      case READ -> {}
      case REPLACE -> {
        requireStartTime(master, input.readLong());
        roles.replaceRecord(namespace, input.readUTF(), input.readUTF());
      }
      case REOPEN -> submitReopenings(master, RecordCodec.readList(input, RegionRoles::readRegion));
      case MARK_APPLIED -> {
        requireStartTime(master, input.readLong());
        roles.markApplied(namespace, input.readUTF());
      }
    }
    return encodeState(master, namespace, roles.readEntry(namespace));
  }

  private static void requireStartTime(MasterServices master, long expected) throws IOException {
    if (master.getServerName().getStartCode() != expected) {
      throw new DoNotRetryIOException("the master has restarted since the site record was read");
    }
  }

  /** HBase's own reopening of a table pauses for a second, and skips a region that is splitting. */
  private static void submitReopenings(MasterServices master, List<RegionInfo> regions) {
    AssignmentManager assignments = master.getAssignmentManager();
    List<TransitRegionStateProcedure> procedures = new ArrayList<>();
    for (RegionInfo region : regions) {
      RegionStateNode node = assignments.getRegionStates().getRegionStateNode(region);
      if (node != null && node.getProcedure() == null) {
        try {
          procedures.add(assignments.createMoveRegionProcedure(region, node.getRegionLocation()));
        } catch (HBaseIOException e) {
          LoggerFactory.getLogger(RoleService.class)
              .debug("Region {} cannot reopen yet", region.getEncodedName(), e);
        }
      }
    }
    if (!procedures.isEmpty()) {
      // One sync of the procedure store covers all of them.
      master
          .getMasterProcedureExecutor()
          .submitProcedures(procedures.toArray(new TransitRegionStateProcedure[0]));
    }
  }

  private static byte[] encodeState(MasterServices master, String namespace, RoleStore.Entry entry)
      throws IOException {
    boolean hasRunningDdl = RunningDdl.getInstance().hasOtherDdl(master, namespace);
    Set<String> servers = new TreeSet<>();
    ServerManager manager = master.getServerManager();
    // An expiry removes its server and submits the recovery under this monitor.
    synchronized (manager) {
      manager.getOnlineServersList().forEach(server -> servers.add(server.getServerName()));
    }
    boolean hasCrashedServer =
        master.getMasterProcedureExecutor().getActiveProceduresNoCopy().stream()
            .anyMatch(
                procedure -> procedure instanceof ServerCrashProcedure && !procedure.isFinished());
    return RecordCodec.encode(
        output -> {
          output.writeUTF(entry.text());
          output.writeBoolean(entry.isApplied());
          output.writeLong(master.getServerName().getStartCode());
          output.writeBoolean(hasRunningDdl);
          RecordCodec.writeStrings(output, servers);
          output.writeBoolean(hasCrashedServer);
        });
  }
}
