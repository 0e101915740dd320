package dev.tallow.tests.fuzz;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.SettingsFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** {@code tallow.yaml}. */
public final class SettingsFuzzTarget implements FuzzTarget {
  private final Path file;

  public SettingsFuzzTarget() throws IOException {
    file = Files.createTempFile("tallow", ".yaml");
    file.toFile().deleteOnExit();
  }

  @Override
  public List<byte[]> createSeeds() {
    return Stream.of(
            "log.cap: 4TB\nlink:\n  bandwidth: 800Mbps\n  servers: [a:1, b:2]\n",
            "policy:\n  target: 15 min\n  retention: 30d\ntenants:\n  a:\n    target: 1.5h\n",
            "source.spool: hdfs://a/b\r\ncapture.shards: 8\r\napi.listen: '127.0.0.1:1'\r\n")
        .map(text -> text.getBytes(StandardCharsets.UTF_8))
        .toList();
  }

  @Override
  public void parse(byte[] input) throws IOException {
    new SettingsFile(Files.write(file, input), Map.of());
  }

  @Override
  public boolean isRefusal(Exception error) {
    return error instanceof ConfigException;
  }
}
