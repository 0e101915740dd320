package dev.tallow.hbase;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.work.BlockingScope;
import dev.tallow.hbase.store.HdfsClients;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.QuotasAndGrants;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.hbase.ClusterId;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.ipc.RpcControllerFactory;
import org.apache.hadoop.hbase.security.UserProvider;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSUtils;
import org.apache.hadoop.hbase.zookeeper.ReadOnlyZKClient;
import org.apache.hadoop.hbase.zookeeper.ZKConfig;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/** One site's HBase cluster. The connection opens on first use, so a process starts without it. */
public final class HBaseSite implements Closeable {
  private static final Duration SLOW_DDL_DURATION = Duration.ofSeconds(30);
  private static final String UNPROTECTED_COPIES_KEY = "tallow.allow-unprotected-copies";

  private final Configuration configuration;
  private final Map<String, byte[]> connectionAttributes;
  private @Nullable Connection connection;

  private HBaseSite(Configuration configuration, Map<String, byte[]> connectionAttributes) {
    this.connectionAttributes = connectionAttributes;
    this.configuration = configuration;
  }

  /** Reads the client configuration from the directory that {@code setting} names. */
  public static HBaseSite load(Settings settings, Setting<String> setting) {
    Path directory = Path.of(settings.get(setting));
    if (!Files.isReadable(directory.resolve("hbase-site.xml"))) {
      throw new ConfigException(
          setting.key() + " is " + directory + ", which has no readable hbase-site.xml");
    }
    Configuration configuration = HBaseConfiguration.create();
    for (String name : List.of("core-site.xml", "hdfs-site.xml", "hbase-site.xml")) {
      if (Files.exists(directory.resolve(name))) {
        configuration.addResource(new org.apache.hadoop.fs.Path(directory.resolve(name).toUri()));
      }
    }
    // Hadoop's shutdown hook would close the file systems while a daemon's jobs are still stopping.
    configuration.setBoolean(CommonConfigurationKeysPublic.FS_AUTOMATIC_CLOSE_KEY, false);
    configuration.setBoolean(
        UNPROTECTED_COPIES_KEY, settings.get(SiteSettings.ALLOW_UNPROTECTED_COPIES));
    configuration.set(
        RpcControllerFactory.CUSTOM_CONTROLLER_CONF_KEY, RecordTablePriority.class.getName());
    HdfsClients.requireCurrentReads(configuration);
    HdfsClients.limitConnectTimeout(configuration);
    HdfsClients.limitNameNodeTimeout(configuration);
    CompressionCodecs.configure(configuration);
    KerberosLogin.logIn(settings, configuration);
    return new HBaseSite(configuration, Map.of());
  }

  /**
   * Like {@link #load}, in a process of the other site. Hadoop caches clients by their
   * nameservice's name, which both sites may share.
   *
   * <p>The ZooKeeper of a rebuilt site refuses every client that has seen a later transaction.
   * HBase replaces its client only when it is idle, so the pause between two retries must count.
   */
  public static HBaseSite loadOtherSite(Settings settings, Setting<String> setting) {
    return load(settings, setting)
        .deriveSite(
            Map.of("fs.hdfs.impl.disable.cache", "true", ReadOnlyZKClient.KEEPALIVE_MILLIS, "100"),
            Map.of());
  }

  /** Like {@link #load}, but an unreachable cluster fails a call in seconds. */
  public static HBaseSite loadInteractive(Settings settings, Setting<String> setting) {
    return load(settings, setting)
        .deriveSite(
            Map.of(
                "ipc.client.connect.max.retries", "0",
                "ipc.client.connect.max.retries.on.timeouts", "0",
                "ipc.client.connect.timeout", "3000",
                "zookeeper.recovery.retry", "1",
                "hbase.client.retries.number", "3",
                "hbase.client.operation.timeout", "30000"),
            Map.of());
  }

  /** Returns the same cluster with a separate connection, which sends {@code attributes}. */
  public HBaseSite deriveSite(Map<String, String> overrides, Map<String, byte[]> attributes) {
    Configuration derived = new Configuration(configuration);
    overrides.forEach(derived::set);
    return new HBaseSite(derived, attributes);
  }

  /** Returns the same cluster with a separate connection, which sends one more attribute. */
  public HBaseSite withAttribute(String name, byte[] value) {
    Map<String, byte[]> attributes = new HashMap<>(connectionAttributes);
    attributes.put(name, value);
    return deriveSite(Map.of(), attributes);
  }

  /**
   * Returns an admin that is a {@link BlockingScope} until it is closed. DDL waits for every
   * unfinished procedure of its table, which must not delay other tenants.
   */
  public Admin openAdminForDdl() throws IOException {
    Admin admin = getConnection().getAdmin();
    BlockingScope scope = BlockingScope.open(SLOW_DDL_DURATION);
    return Reflection.newProxy(
        Admin.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("close")) {
            scope.close();
          }
          try {
            return method.invoke(admin, arguments);
          } catch (InvocationTargetException e) {
            throw Objects.requireNonNullElse(e.getCause(), e);
          }
        });
  }

  /** Refuses a copy of a tenant with grants, if every client of this cluster could read it. */
  public void requireProtection(NamespaceSettings settings) throws IOException {
    if (settings.permissions().length == 0
        || configuration.getBoolean(UNPROTECTED_COPIES_KEY, false)) {
      return;
    }
    try (Admin admin = getConnection().getAdmin()) {
      if (!QuotasAndGrants.hasAuthorization(admin)) {
        throw new RefusedException(
            "the tenant has grants, but the HBase that would hold its copy enforces none; enable hbase.security.authorization there, or set %s: true and restart the servers"
                .formatted(SiteSettings.ALLOW_UNPROTECTED_COPIES.key()));
      }
    }
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  /** Returns the spool that the plugin uses if this is the remote site. */
  public URI getRemoteSpool() throws IOException {
    return PluginSettings.getRemoteSpool(getConfiguration());
  }

  public String getZooKeeperQuorum() {
    return ZKConfig.getZKQuorumServersString(configuration);
  }

  /** Returns the {@code hbase.zookeeper.property.*} client options, such as those of TLS. */
  public ZKClientConfig getZooKeeperConfig() {
    return ZKConfig.getZKClientConfig(configuration);
  }

  /** Returns the path that tells this cluster from others in its ZooKeeper ensemble. */
  public String getZooKeeperNode() {
    return configuration.get(
        HConstants.ZOOKEEPER_ZNODE_PARENT, HConstants.DEFAULT_ZOOKEEPER_ZNODE_PARENT);
  }

  /** Reads the UUID that HBase gave the cluster at its first start. Needs only HDFS. */
  public String readClusterId() throws IOException {
    var root = CommonFSUtils.getRootDir(configuration);
    ClusterId id = FSUtils.getClusterId(root.getFileSystem(configuration), root);
    if (id == null) {
      throw new IOException("hbase.rootdir " + root + " has no cluster id; start HBase first");
    }
    return id.toString();
  }

  /** Returns the shared connection, which callers must not close. */
  public synchronized Connection getConnection() throws IOException {
    if (connection == null) {
      connection =
          ConnectionFactory.createConnection(
              configuration,
              null,
              UserProvider.instantiate(configuration).getCurrent(),
              connectionAttributes);
    }
    return connection;
  }

  @Override
  public synchronized void close() throws IOException {
    if (connection != null) {
      connection.close();
    }
  }
}
