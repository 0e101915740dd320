package dev.tallow.tests.harness;

import dev.tallow.devcluster.ClusterSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Gives each test JVM on this machine a port range of its own, through file locks. */
final class PortRange {
  private static final int MAX_RANGE_COUNT = 50;

  /** Stays open, and so locked, until the JVM exits. */
  private static FileChannel lockFile;

  private static int base;

  private PortRange() {}

  static synchronized int getBase() {
    for (int index = 0; lockFile == null && index < MAX_RANGE_COUNT; index++) {
      base = Integer.getInteger("it.port-base", 20000) + ClusterSpec.PORT_COUNT * index;
      lockFile =
          tryLock(Path.of(System.getProperty("java.io.tmpdir"), "tallow-ports-" + base + ".lock"));
    }
    Objects.requireNonNull(lockFile, "every port range is in use");
    return base;
  }

  private static FileChannel tryLock(Path file) {
    try {
      FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (channel.tryLock() != null) {
        return channel;
      }
      channel.close();
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
