package dev.tallow.hbase.standby;

import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.Cell;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.plugin.CompressedRpc;
import dev.tallow.plugin.standby.Fence;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.codec.KeyValueCodecWithTags;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.security.UserProvider;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.FutureUtils;
import org.jspecify.annotations.Nullable;

/** Connections that identify themselves to the standby's fences. Many tenants share a session. */
final class Session {
  private static final Map<String, String> OVERRIDES =
      Map.of(
          HConstants.RPC_CODEC_CONF_KEY,
          KeyValueCodecWithTags.class.getName(),
          "hbase.client.keyvalue.maxsize",
          "0",
          // The applier retries with a new epoch, and must not hold a thread for minutes.
          HConstants.HBASE_CLIENT_RETRIES_NUMBER,
          "10",
          TableLoader.AVAILABILITY_CHECK_KEY,
          "false");

  private final String secret;
  private final String id;
  private final Map<String, byte[]> attributes;
  private final HBaseSite site;
  private final @Nullable ReturnBudget budget;
  private final Set<String> usedNamespaces = new HashSet<>();
  private final CellBlockClient blockClient = new CellBlockClient(this);
  private final RowReadClient rowClient = new RowReadClient(this);
  private @Nullable AsyncConnection asyncConnection;
  private int referenceCount = 1;

  Session(HBaseSite remote) {
    this(remote, UUID.randomUUID().toString(), null);
  }

  /**
   * Opens more connections of a session that may belong to another server.
   *
   * @param budget set if the site is across the link
   */
  Session(HBaseSite remote, String secret, @Nullable ReturnBudget budget) {
    this.budget = budget;
    this.secret = secret;
    id = computeId(secret);
    attributes =
        Map.of(
            Fence.SESSION_ATTRIBUTE,
            Bytes.toBytes(id),
            Fence.SECRET_ATTRIBUTE,
            Bytes.toBytes(secret));
    site = remote.deriveSite(OVERRIDES, attributes);
  }

  static String computeId(String secret) {
    return Fence.computeSession(Bytes.toBytes(secret));
  }

  String getSecret() {
    return secret;
  }

  /** Returns what the session's fences publish. */
  String getId() {
    return id;
  }

  HBaseSite getSite() {
    return site;
  }

  /** Compresses and paces the calls of {@code channel} if they cross the link. */
  CoprocessorRpcChannel decorateChannel(CoprocessorRpcChannel channel) {
    return budget == null ? channel : CompressedRpc.decorateChannel(channel, budget::acquireBytes);
  }

  /** Blocks until {@code cells} may cross the link uncompressed. */
  void acquireBudget(List<Cell> cells) throws IOException {
    if (budget != null) {
      budget.acquireBytes(cells.stream().mapToLong(Cell::rawSize).sum());
    }
  }

  RowReadClient getRowClient() {
    return rowClient;
  }

  CellBlockClient getBlockClient() {
    return blockClient;
  }

  synchronized AsyncConnection getAsyncConnection() throws IOException {
    if (asyncConnection == null) {
      asyncConnection =
          FutureUtils.get(
              ConnectionFactory.createAsyncConnection(
                  site.getConfiguration(),
                  UserProvider.instantiate(site.getConfiguration()).getCurrent(),
                  attributes));
    }
    return asyncConnection;
  }

  /** Takes a reference, unless the session has already served an epoch of {@code namespace}. */
  synchronized boolean tryAcquire(String namespace) {
    boolean unused = usedNamespaces.add(namespace);
    if (unused) {
      referenceCount++;
    }
    return unused;
  }

  /** Takes a reference, unless the session is closed. */
  synchronized boolean tryRetain() {
    if (referenceCount > 0) {
      referenceCount++;
    }
    return referenceCount > 0;
  }

  synchronized void release() throws IOException {
    if (--referenceCount == 0) {
      try (site) {
        if (asyncConnection != null) {
          asyncConnection.close();
        }
      }
    }
  }
}
