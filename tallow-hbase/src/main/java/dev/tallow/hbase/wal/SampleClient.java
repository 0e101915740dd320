package dev.tallow.hbase.wal;

import dev.tallow.common.store.IoFutures;
import dev.tallow.plugin.source.DrainService;
import dev.tallow.plugin.source.SampleService;
import dev.tallow.plugin.source.ServerSample;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.jspecify.annotations.Nullable;

/** Calls the plugin's RPCs over a connection of its own, which has short timeouts. */
final class SampleClient implements Closeable {
  private static final int TIMEOUT_MILLIS = Math.toIntExact(SampleService.TIMEOUT.toMillis());

  private final Configuration configuration;
  private @Nullable Connection connection;
  private volatile boolean hasReachedMaster;

  SampleClient(Configuration siteConfiguration) {
    configuration = new Configuration(siteConfiguration);
    configuration.setInt(HConstants.HBASE_RPC_TIMEOUT_KEY, TIMEOUT_MILLIS);
    configuration.setInt(HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, TIMEOUT_MILLIS);
    configuration.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 1);
  }

  ServerSample sampleMaster(SampleService.Purpose purpose) throws IOException {
    try (Admin admin = getConnection().getAdmin()) {
      ServerSample sample = SampleService.requestSample(admin.coprocessorService(), purpose);
      hasReachedMaster = true;
      return sample;
    }
  }

  boolean hasReachedMaster() {
    return hasReachedMaster;
  }

  /** Whether the active master counts {@code server} as running. */
  boolean isOnline(String server) throws IOException {
    try (Admin admin = getConnection().getAdmin()) {
      return admin.getRegionServers().contains(ServerName.valueOf(server));
    }
  }

  ServerSample sampleRegionServer(String server, SampleService.Purpose purpose) throws IOException {
    return callRegionServer(server, channel -> SampleService.requestSample(channel, purpose));
  }

  ServerSample sampleRegionServer(String server, SampleService.Pass pass) throws IOException {
    return callRegionServer(server, channel -> SampleService.requestSample(channel, pass));
  }

  private ServerSample callRegionServer(
      String server, IoFutures.Mapper<CoprocessorRpcChannel, ServerSample> request)
      throws IOException {
    try (Admin admin = getConnection().getAdmin()) {
      ServerSample sample = request.apply(admin.coprocessorService(ServerName.valueOf(server)));
      if (!sample.server().equals(server)) {
        throw new IOException(
            server + " was replaced by " + sample.server() + " and awaits recovery");
      }
      return sample;
    }
  }

  Set<String> listDrainedOnMaster() throws IOException {
    try (Admin admin = getConnection().getAdmin()) {
      return DrainService.listDrainedNamespaces(admin.coprocessorService());
    }
  }

  Set<String> listDrainedOnRegionServer(String server) throws IOException {
    try (Admin admin = getConnection().getAdmin()) {
      return DrainService.listDrainedNamespaces(
          admin.coprocessorService(ServerName.valueOf(server)));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (connection != null) {
      connection.close();
    }
  }

  private synchronized Connection getConnection() throws IOException {
    if (connection == null) {
      connection = ConnectionFactory.createConnection(configuration);
    }
    return connection;
  }
}
