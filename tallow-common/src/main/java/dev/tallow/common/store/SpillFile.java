package dev.tallow.common.store;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Temporary objects in one local file. The file is unlinked as soon as it is open, so a killed
 * process leaves nothing behind.
 */
public final class SpillFile implements ObjectStore, Closeable {
  private final Map<String, Extent> extents = new HashMap<>();
  private @Nullable RandomAccessFile file;

  private final Closer children = Closer.create();

  private record Extent(long offset, int length) {}

  /** Returns another file, which may be closed earlier and is closed with this one. */
  public synchronized SpillFile createChild() {
    SpillFile child = new SpillFile();
    children.register(child);
    return child;
  }

  private RandomAccessFile getFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile("tallow-spill", null);
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    return file;
  }

  private Extent getExtent(String name) throws FileNotFoundException {
    Extent extent = extents.get(name);
    if (extent == null) {
      throw new FileNotFoundException("the spill file has no object " + name);
    }
    return extent;
  }

  @Override
  public synchronized boolean create(String name, byte[] content) throws IOException {
    if (extents.containsKey(name)) {
      return false;
    }
    replace(name, content);
    return true;
  }

  @Override
  public synchronized void replace(String name, byte[] content) throws IOException {
    long offset = getFile().length();
    getFile().seek(offset);
    getFile().write(content);
    extents.put(name, new Extent(offset, content.length));
  }

  @Override
  public synchronized byte[] read(String name) throws IOException {
    return read(name, 0, getExtent(name).length());
  }

  @Override
  public synchronized byte[] read(String name, long offset, int length) throws IOException {
    byte[] content = new byte[length];
    getFile().seek(getExtent(name).offset() + offset);
    getFile().readFully(content);
    return content;
  }

  @Override
  public List<Entry> list(String directory) {
    throw new UnsupportedOperationException("a spill file has no directories");
  }

  @Override
  public synchronized void delete(String name) {
    extents.remove(name);
  }

  @Override
  public synchronized void close() throws IOException {
    extents.clear();
    try (children) {
      if (file != null) {
        file.close();
      }
    }
  }
}
