package dev.tallow.plugin.standby;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import dev.tallow.plugin.PluginLinkage;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.procedure.TableProcedureInterface;
import org.apache.hadoop.hbase.security.access.Permission;
import org.apache.hadoop.hbase.util.Bytes;

/** The master RPC that controls {@link DdlDelay}. A message has one value per line. */
public final class DdlDelayService {
  /** Stands for every table of a namespace, including those that a request would create. */
  public static final String ALL_TABLES = "*";

  private static final String METHOD = "DelayDdl";
  private static final BinaryRpc RPC = new BinaryRpc("TallowDdlDelay", METHOD);

  private DdlDelayService() {}

  /**
   * A namespace's state.
   *
   * @param busy whether an earlier request or procedure may still reopen a region
   * @param waitingTables the qualifiers that have a delayed request, the oldest first
   */
  public record Reply(boolean busy, List<String> waitingTables) {}

  /** HBase registers a coprocessor's services before it supplies {@code master}. */
  static Service createService(Supplier<MasterServices> master, DdlDelay delay) {
    return RPC.createService(request -> handleRequest(master.get(), delay, request));
  }

  /** Delays the requests for the tables {@code qualifiers}, and releases the namespace's others. */
  public static Reply requestDelay(Admin admin, String namespace, Collection<String> qualifiers)
      throws IOException {
    List<String> lines =
        decodeLines(
            RPC.sendRequest(admin.coprocessorService(), encodeLines(namespace, qualifiers)));
    return new Reply(Boolean.parseBoolean(lines.get(0)), lines.subList(1, lines.size()));
  }

  private static byte[] handleRequest(MasterServices master, DdlDelay delay, byte[] request)
      throws IOException {
    Optional<String> fault = PluginLinkage.findFault(StandbyMasterObserver.class);
    if (fault.isPresent()) {
      throw new DoNotRetryIOException(fault.get());
    }
    master
        .getAccessChecker()
        .requirePermission(
            RpcServer.getRequestUser().orElseThrow(), METHOD, null, Permission.Action.ADMIN);
    List<String> lines = decodeLines(request);
    String namespace = lines.get(0);
    delay.setDelayedTables(namespace, Set.copyOf(lines.subList(1, lines.size())));
    // Calls first: one that ends after this check has already submitted its procedure.
    boolean busy = delay.hasRunningCall(namespace) || hasProcedure(master, namespace);
    return encodeLines(Boolean.toString(busy), delay.listWaitingTables(namespace));
  }

  private static boolean hasProcedure(MasterServices master, String namespace) {
    return master.getMasterProcedureExecutor().getActiveProceduresNoCopy().stream()
        .anyMatch(
            procedure ->
                !procedure.isFinished()
                    && procedure instanceof TableProcedureInterface change
                    && change.getTableName() != null
                    && change.getTableName().getNamespaceAsString().equals(namespace)
                    && reopensRegions(change.getTableOperationType()));
  }

  private static boolean reopensRegions(TableProcedureInterface.TableOperationType type) {
    return Stream.of(
            TableProcedureInterface.TableOperationType.READ,
            TableProcedureInterface.TableOperationType.FLUSH,
            TableProcedureInterface.TableOperationType.SNAPSHOT,
            TableProcedureInterface.TableOperationType.REGION_SNAPSHOT)
        .noneMatch(harmless -> harmless == type);
  }

  private static byte[] encodeLines(String first, Collection<String> others) {
    return Bytes.toBytes(
        Stream.concat(Stream.of(first), others.stream()).collect(Collectors.joining("\n")));
  }

  private static List<String> decodeLines(byte[] message) {
    return List.of(Bytes.toString(message).split("\n", -1));
  }
}
