package dev.tallow.plugin.source;

import dev.tallow.plugin.PrivateField;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.procedure.SnapshotProcedure;
import org.apache.hadoop.hbase.monitoring.MonitoredTask;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.apache.hadoop.hbase.shaded.protobuf.generated.MasterProcedureProtos.SnapshotState;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes Tallow's snapshot of a table whose name no HFile link admits.
 *
 * <p>HBase writes the whole snapshot and verifies its regions. Its last check, that each file
 * exists, then fails on the table's name. The procedure reports that to its status before it
 * deletes the working directory, so a proxy of the status moves the directory to its final path.
 * Tallow's reader detects a missing file itself.
 */
public final class UnlinkableSnapshot implements InvocationHandler {
  private static final Logger LOG = LoggerFactory.getLogger(UnlinkableSnapshot.class);
  private static final long POLL_MILLIS = 10;
  private static final int MAX_POLL_COUNT = 500;

  private final SnapshotProcedure procedure;
  private final Object status;
  private final Configuration configuration;

  private UnlinkableSnapshot(
      SnapshotProcedure procedure, Object status, Configuration configuration) {
    this.procedure = procedure;
    this.status = status;
    this.configuration = configuration;
  }

  /**
   * Must run in {@code postSnapshot}, whose thread holds the monitor that the procedure's second
   * step needs. After a failure here, the snapshot fails and Tallow takes another.
   */
  public static void observeProcedure(MasterServices master, SnapshotDescription snapshot) {
    try {
      if (!SnapshotKind.BACKUP.matchesName(snapshot.getName())
          || StoreFileLinks.isLinkable(snapshot.getTableName())) {
        return;
      }
      for (Procedure<?> candidate :
          master.getMasterProcedureExecutor().getActiveProceduresNoCopy()) {
        if (candidate instanceof SnapshotProcedure procedure
            && procedure.getSnapshotDesc().getName().equals(snapshot.getName())) {
          replaceStatus(procedure, master.getConfiguration());
        }
      }
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      LOG.warn("Tallow cannot observe snapshot {}", snapshot.getName(), e);
    }
  }

  /** Waits for the procedure's first step, which creates the status. */
  private static void replaceStatus(SnapshotProcedure procedure, Configuration configuration)
      throws ReflectiveOperationException {
    Field field = PrivateField.SNAPSHOT_STATUS.getField();
    for (int count = 0; count < MAX_POLL_COUNT && field.get(procedure) == null; count++) {
      Threads.sleep(POLL_MILLIS);
    }
    Object status = field.get(procedure);
    if (status != null) {
      field.set(
          procedure,
          Proxy.newProxyInstance(
              MonitoredTask.class.getClassLoader(),
              new Class<?>[] {MonitoredTask.class},
              new UnlinkableSnapshot(procedure, status, configuration)));
    }
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
      throws ReflectiveOperationException {
    if (method.getName().equals("abort")
        && procedure.getCurrentStateId() == SnapshotState.SNAPSHOT_VERIFIER_SNAPSHOT_VALUE
        && String.valueOf(procedure.getException()).contains("is not a valid HFileLink pattern")) {
      try {
        completeSnapshot();
      } catch (IOException | RuntimeException e) {
        LOG.warn("Tallow cannot complete {}", procedure, e);
      }
    }
    return method.invoke(status, arguments);
  }

  private void completeSnapshot() throws IOException {
    Path root = CommonFSUtils.getRootDir(configuration);
    Path workingDirectory =
        SnapshotDescriptionUtils.getWorkingSnapshotDir(
            procedure.getSnapshotDesc(), root, configuration);
    SnapshotDescriptionUtils.completeSnapshot(
        SnapshotDescriptionUtils.getCompletedSnapshotDir(procedure.getSnapshotDesc(), root),
        workingDirectory,
        root.getFileSystem(configuration),
        workingDirectory.getFileSystem(configuration),
        configuration);
  }
}
