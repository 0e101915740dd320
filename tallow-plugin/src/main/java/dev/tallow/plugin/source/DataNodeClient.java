package dev.tallow.plugin.source;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.PrivilegedExceptionAction;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.security.UserGroupInformation;

/** Calls a DataNode with a block's token, as a reader of an open file does, and never retries. */
public final class DataNodeClient implements Closeable {
  public static final int TIMEOUT_MILLIS = 2_000;

  /**
   * Hadoop's own proxy for a block has an idle time of 0, with which the connection's sender thread
   * spins until the call returns. See journal/bug-datanode-calls-spin.md.
   */
  private static final int SINGLE_USE_IDLE_MILLIS = 20;

  private final ClientDatanodeProtocol proxy;
  private final LocatedBlock block;

  public DataNodeClient(DatanodeInfo node, LocatedBlock block, Configuration siteConfiguration)
      throws IOException {
    this(
        node,
        block,
        deriveConfiguration(siteConfiguration, SINGLE_USE_IDLE_MILLIS),
        createTicket(block));
  }

  /**
   * Clients with the same {@code ticket} of {@link #createTicket} share a connection.
   *
   * @param configuration a result of {@link #deriveConfiguration}
   */
  public DataNodeClient(
      DatanodeInfo node,
      LocatedBlock block,
      Configuration configuration,
      UserGroupInformation ticket)
      throws IOException {
    boolean usesHostname =
        configuration.getBoolean(
            HdfsClientConfigKeys.DFS_CLIENT_USE_DN_HOSTNAME,
            HdfsClientConfigKeys.DFS_CLIENT_USE_DN_HOSTNAME_DEFAULT);
    this.block = block;
    PrivilegedExceptionAction<ClientDatanodeProtocol> creation =
        () ->
            DFSUtilClient.createClientDatanodeProtocolProxy(
                node, configuration, TIMEOUT_MILLIS, usesHostname);
    try {
      this.proxy = ticket.doAs(creation);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while creating a client of DataNode " + node);
    }
  }

  /**
   * Returns a configuration whose connections close after {@code idleMillis} without a call. It
   * copies every property under the lock of {@code siteConfiguration}, so frequent callers keep it.
   */
  public static Configuration deriveConfiguration(Configuration siteConfiguration, int idleMillis) {
    Configuration configuration = new Configuration(siteConfiguration);
    configuration.setInt(
        CommonConfigurationKeysPublic.IPC_CLIENT_CONNECTION_MAXIDLETIME_KEY, idleMillis);
    configuration.setInt(CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_KEY, 0);
    configuration.setInt(
        CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_KEY, 0);
    return configuration;
  }

  /** Returns the identity that a DataNode expects with the token of {@code block}. */
  public static UserGroupInformation createTicket(LocatedBlock block) {
    UserGroupInformation ticket =
        UserGroupInformation.createRemoteUser(block.getBlock().getLocalBlock().toString());
    ticket.addToken(block.getBlockToken());
    return ticket;
  }

  public long readUptimeMillis() throws IOException {
    return TimeUnit.SECONDS.toMillis(proxy.getDatanodeInfo().getUptime());
  }

  /**
   * Returns the bytes of the block that this DataNode has acknowledged; negative if the replica
   * awaits recovery after a restart.
   *
   * @throws IOException also if the replica is missing, or has an older generation stamp
   */
  public long readVisibleLength() throws IOException {
    return proxy.getReplicaVisibleLength(block.getBlock());
  }

  @Override
  public void close() {
    RPC.stopProxy(proxy);
  }
}
