package dev.tallow.plugin.standby;

import dev.tallow.plugin.PluginSettings;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.ipc.RPC;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes the DataNodes sync every block of the files that this HBase process creates. HBase only
 * closes the output of a flush, a compaction or a WAL split, and then discards its inputs, so a
 * power loss could take cells that the standby has acknowledged.
 *
 * <p>HBase has no hook or setting for the flags of those files. The HDFS client passes one set of
 * flags first to the NameNode and then to the output stream, so a proxy of the NameNode can add
 * {@link CreateFlag#SYNC_BLOCK} to it. HBase installs its own proxy in the same field.
 */
record BlockSync(ClientProtocol nameNode) implements InvocationHandler {
  /** The source pays for the syncs only once it hosts a standby. */
  static void enableAtRemoteSite(Supplier<Configuration> serverConfiguration) {
    enableSyncIf(serverConfiguration, PluginSettings::isRemoteSite);
  }

  /** Covers the cached file systems of the store files and the WALs. May be repeated. */
  static void enableSync(Supplier<Configuration> serverConfiguration) {
    enableSyncIf(serverConfiguration, configuration -> true);
  }

  private static synchronized void enableSyncIf(
      Supplier<Configuration> serverConfiguration, Predicate<Configuration> condition) {
    try {
      if (!condition.test(serverConfiguration.get())) {
        return;
      }
      TrailerSyncWriter.enableSync();
      installProxy(CommonFSUtils.getRootDirFileSystem(serverConfiguration.get()));
      installProxy(CommonFSUtils.getWALFileSystem(serverConfiguration.get()));
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
      LoggerFactory.getLogger(BlockSync.class)
          .error("Tallow cannot sync store files to disk; set dfs.datanode.synconclose=true", e);
    }
  }

  private static void installProxy(FileSystem fileSystem) throws ReflectiveOperationException {
    if (fileSystem instanceof DistributedFileSystem hdfs
        && !(hdfs.getClient().getNamenode() instanceof SyncingNameNode)) {
      Field field = DFSClient.class.getDeclaredField("namenode");
      field.setAccessible(true);
      field.set(
          hdfs.getClient(),
          Proxy.newProxyInstance(
              SyncingNameNode.class.getClassLoader(),
              new Class<?>[] {SyncingNameNode.class},
              new BlockSync(hdfs.getClient().getNamenode())));
    }
  }

  /** Marks the proxy. The HDFS client stops a proxy by closing it. */
  public interface SyncingNameNode extends ClientProtocol, Closeable {}

  @Override
  @SuppressWarnings("unchecked") // The only set among the arguments of create holds its flags.
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getDeclaringClass() == Closeable.class) {
      RPC.stopProxy(nameNode);
      return null;
    }
    if (method.getName().equals("create")) {
      for (Object argument : arguments) {
        if (argument instanceof EnumSetWritable<?> flags) {
          ((EnumSetWritable<CreateFlag>) flags).add(CreateFlag.SYNC_BLOCK);
        }
      }
    }
    try {
      return method.invoke(nameNode, arguments);
    } catch (InvocationTargetException e) {
      throw Objects.requireNonNullElse(e.getCause(), e);
    }
  }
}
