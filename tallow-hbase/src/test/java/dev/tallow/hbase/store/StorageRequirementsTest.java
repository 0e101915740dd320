package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.ViewDistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.EncryptionZone;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcNoSuchMethodException;
import org.apache.hadoop.ipc.StandbyException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageRequirementsTest {
  private static final String NAME_NODE = "hdfs://127.0.0.1:1";
  private static final String OLD_NAME_NODE = "hdfs://127.0.0.1:2";
  private static final String ROUTER = "hdfs://127.0.0.1:3";
  private static final String STANDBY = "hdfs://127.0.0.1:4";

  @TempDir private Path directory;
  private final Configuration configuration = new Configuration();

  /** Connects to nothing, and answers like the server that its URI stands for. */
  static final class ScriptedFileSystem extends DistributedFileSystem {
    @Override
    public boolean upgradeStatus() throws IOException {
      Class<?> failure =
          switch (getUri().toString()) {
            case OLD_NAME_NODE -> RpcNoSuchMethodException.class;
            case ROUTER -> UnsupportedOperationException.class;
            case STANDBY -> StandbyException.class;
            default -> null;
          };
      if (failure != null) {
        throw new RemoteException(failure.getName(), "scripted");
      }
      return true;
    }

    @Override
    public EncryptionZone getEZForPath(org.apache.hadoop.fs.Path path) {
      return path.toUri().getPath().startsWith("/zone/")
          ? new EncryptionZone(1, "/zone", null, null, "key")
          : null;
    }
  }

  @BeforeEach
  void configureSite() {
    configuration.set("fs.hdfs.impl", ScriptedFileSystem.class.getName());
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    configuration.setBoolean("fs.viewfs.impl.disable.cache", true);
    configuration.set("fs.viewfs.mounttable.site.link./hbase", directory.toUri().toString());
    configuration.set("hbase.rootdir", NAME_NODE + "/hbase");
  }

  private void openSpool(String fileSystem) throws IOException {
    ObjectStores.openForAgent(URI.create(fileSystem + "/spool"), configuration);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAME_NODE, OLD_NAME_NODE})
  void nameNodeIsAccepted(String fileSystem) {
    configuration.set("hbase.rootdir", fileSystem + "/hbase");

    assertThatCode(() -> openSpool(fileSystem)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"viewfs://site", ROUTER, "file://"})
  void walsThatNoNameNodeServesAreRefused(String fileSystem) {
    configuration.set("hbase.wal.dir", fileSystem + "/hbase");

    assertThatThrownBy(() -> openSpool(NAME_NODE))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("hbase.wal.dir is ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"viewfs://site", ROUTER})
  void federatedRootDirectoryIsRefusedAtBothSites(String fileSystem) {
    configuration.set("hbase.rootdir", fileSystem + "/hbase");

    assertThatThrownBy(() -> openSpool(NAME_NODE)).isInstanceOf(ConfigException.class);
    assertThatThrownBy(() -> StorageRequirements.checkRemoteSite(configuration))
        .isInstanceOf(ConfigException.class);
  }

  @Test
  void mountTableUnderTheHdfsSchemeIsRefused() {
    configuration.set("fs.hdfs.impl", ViewDistributedFileSystem.class.getName());
    configuration.set("fs.viewfs.mounttable.127.0.0.1.link./hbase", directory.toUri().toString());

    assertThatThrownBy(() -> StorageRequirements.checkSourceSite(configuration))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("ViewDistributedFileSystem");
  }

  @Test
  void storeBehindARouterIsRefused() {
    assertThatThrownBy(() -> openSpool(ROUTER))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(ROUTER + "/spool", "router");
  }

  @Test
  void outageIsNoRefusal() {
    assertThatIOException().isThrownBy(() -> openSpool(STANDBY));
  }

  @ParameterizedTest
  @CsvSource({
    "hbase.rootdir, hdfs://127.0.0.1:1/zone/hbase",
    "hbase.wal.dir, hdfs://127.0.0.1:1/zone/wals",
    "hbase.regionserver.wal.encryption, true"
  })
  void encryptedHBaseNeedsAnEncryptedSpool(String key, String value) throws IOException {
    checkEncryption("/spool", false);

    configuration.set(key, value);

    assertThatThrownBy(() -> checkEncryption("/spool", false))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("source.allow-plaintext-spool");
    checkEncryption("/zone/spool", false);
    checkEncryption("/spool", true);
  }

  @Test
  void encryptedWalsOfTheRemoteSiteNeedAnEncryptedSpool() throws IOException {
    Settings settings = new Settings(Map.of());
    StorageRequirements.checkRemoteSpoolEncryption(settings, configuration);

    configuration.set("hbase.wal.dir", NAME_NODE + "/zone/wals");

    assertThatThrownBy(
            () -> StorageRequirements.checkRemoteSpoolEncryption(settings, configuration))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(NAME_NODE + "/hbase/.tallow/spool");
  }

  private void checkEncryption(String spool, boolean allowsPlaintext) throws IOException {
    StorageRequirements.checkSpoolEncryption(
        new Settings(
            Map.of(
                "source.spool",
                NAME_NODE + spool,
                "source.allow-plaintext-spool",
                String.valueOf(allowsPlaintext))),
        configuration);
  }
}
