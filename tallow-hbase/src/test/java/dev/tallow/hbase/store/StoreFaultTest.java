package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class StoreFaultTest {
  private static final TenantId TENANT = new TenantId("acme", 1);
  private static final int EVENT_COUNT = 18;

  @TempDir Path directory;
  private Settings settings;

  private TenantCatalog openCatalog() throws IOException {
    Storage storage = RepositoryStore.open(settings, new Configuration(false)).storage();
    return new Repository(storage, InstantSource.system()).open(TENANT);
  }

  /** Returns the files of a catalog that has a checkpoint and later commits. */
  private List<Path> createCatalog() throws IOException {
    Path keyFile = directory.resolve("key");
    MasterKeys.generate().write(keyFile);
    Path root = directory.resolve("repository");
    settings =
        new Settings(
            Map.of(
                "remote.repository",
                root.toUri().toString(),
                "repository.key-file",
                keyFile.toString()));
    TenantCatalog catalog = openCatalog();
    for (int index = 0; index < EVENT_COUNT; index++) {
      catalog.recordEvent(Event.of(index, Event.Type.HOLD, TENANT.name(), "event " + index));
    }
    try (Stream<Path> files = Files.list(root.resolve(catalog.getDirectory()).resolve("catalog"))) {
      return files.sorted().toList();
    }
  }

  @Test
  void catalogSurvivesAFlippedBitInEveryObject() throws IOException {
    List<Path> files = createCatalog();
    assertThat(files).anyMatch(file -> file.toString().endsWith(".checkpoint"));
    for (int offset = 0; offset < 600; offset += 7) {
      flipBits(files, offset);
      assertThat(openCatalog().refresh().events()).hasSize(EVENT_COUNT);
      flipBits(files, offset);
    }
  }

  @Test
  void damageToBothCopiesIsAnError() throws IOException {
    List<Path> files = createCatalog();
    flipBits(files, 0);
    flipBits(files, -1);
    assertThatThrownBy(() -> openCatalog().refresh()).isInstanceOf(CorruptObjectException.class);
  }

  private static void flipBits(List<Path> files, int offset) throws IOException {
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      content[Math.floorMod(offset, content.length)] ^= 1;
      Files.write(file, content);
    }
  }

  @Test
  void closedNameNodeConnectionIsNotReportedAsTruncation() throws IOException {
    try (ServerSocket nameNode = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      new Thread(() -> closeConnections(nameNode)).start();
      ObjectStore store =
          ObjectStores.open(
              URI.create("hdfs://127.0.0.1:" + nameNode.getLocalPort() + "/repository"),
              new Configuration(false));
      assertThatThrownBy(() -> store.read("part"))
          .isExactlyInstanceOf(IOException.class)
          .hasCauseInstanceOf(EOFException.class);
      assertThatThrownBy(() -> store.read("part", 0, 1))
          .isExactlyInstanceOf(IOException.class)
          .hasCauseInstanceOf(EOFException.class);
    }
  }

  private static void closeConnections(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket connection = server.accept()) {
        connection.shutdownOutput();
        connection.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        LoggerFactory.getLogger(StoreFaultTest.class).debug("the connection ended", e);
      }
    }
  }
}
