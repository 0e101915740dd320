package dev.tallow.common.objectstore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** A directory at which a file system is expected. Without it, the directory looks empty. */
public record MountPoint(Path path) {
  /** Returns the mount point of the file system that holds {@code directory}, or would hold it. */
  public static MountPoint findContaining(Path directory) {
    MountPoint candidate = new MountPoint(directory.toAbsolutePath().normalize());
    while (!candidate.isMounted()) {
      candidate = new MountPoint(Objects.requireNonNull(candidate.path().getParent()));
    }
    return candidate;
  }

  /** Whether {@code path} is the root, or is accessible and on another device than its parent. */
  public boolean isMounted() {
    Path parent = path.getParent();
    try {
      return parent == null
          || !Files.getAttribute(path, "unix:dev").equals(Files.getAttribute(parent, "unix:dev"));
    } catch (IOException e) {
      return false;
    }
  }

  void requireMounted() throws IOException {
    if (!isMounted()) {
      throw new IOException("the file system at " + path + " is not mounted or not accessible");
    }
  }
}
