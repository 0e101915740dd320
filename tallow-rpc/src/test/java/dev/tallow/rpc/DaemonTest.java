package dev.tallow.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.SettingsFile;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DaemonTest {
  private final List<String> steps = new ArrayList<>();
  private SettingsFile file;

  @BeforeEach
  void writeSettings(@TempDir Path directory) throws IOException {
    file =
        new SettingsFile(Files.writeString(directory.resolve("a.yaml"), "log.cap: 1GB"), Map.of());
  }

  @Test
  void startsAgainAfterTheStorageWasUnreachable() throws Exception {
    Daemon.start(file, (daemon, settings) -> failFirstStart(daemon, new ConnectException()));
    assertThat(steps).containsExactly("started", "closed", "started");
  }

  @Test
  void failsAtOnceIfItsPortIsInUse() {
    IOException failure = new IOException("cannot listen", new BindException());
    assertThatThrownBy(
            () -> Daemon.start(file, (daemon, settings) -> failFirstStart(daemon, failure)))
        .isSameAs(failure);
    assertThat(steps).containsExactly("started", "closed");
  }

  private void failFirstStart(Daemon daemon, IOException failure) throws IOException {
    daemon.register((Closeable) () -> steps.add("closed"));
    steps.add("started");
    if (steps.size() == 1) {
      throw failure;
    }
  }
}
