package dev.tallow.hbase.store;

import dev.tallow.common.objectstore.StagedObjectStore;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;

/** Objects as HDFS files. A create takes four NameNode calls, and a read or a listing one. */
final class HdfsObjectStore extends StagedObjectStore {
  private static final int BUFFER_BYTES = 64 << 10;

  /** The spool holds every tenant's cells unencrypted, and by default all users may read a file. */
  private static final FsPermission PERMISSION = FsPermission.valueOf("-rw-rw----");

  private final DistributedFileSystem fileSystem;
  private final Path root;

  HdfsObjectStore(URI uri, Configuration siteConfiguration) throws IOException {
    Configuration configuration = HdfsClients.deriveStoreConfiguration(siteConfiguration);
    fileSystem = (DistributedFileSystem) FileSystem.newInstance(uri, configuration);
    root = fileSystem.makeQualified(new Path(uri));
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    Path target = resolve(name);
    Path staged = stage(content, getSyncFlags());
    try {
      publish(staged, target, Options.Rename.NONE);
      return true;
    } catch (FileAlreadyExistsException e) {
      if (fileSystem.delete(staged, false)) {
        return false;
      }
      // The staged file is gone, so the target may be the result of a retried rename.
      throw new IOException("the outcome of creating " + target + " is unknown", e);
    }
  }

  @Override
  public void createUnique(String name, byte[] content) throws IOException {
    writeFile(resolve(name), content, getSyncFlags());
  }

  /** SYNC_BLOCK makes every DataNode fsync each block as it closes, the last one included. */
  private static EnumSet<CreateFlag> getSyncFlags() {
    return EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK);
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    Path target = resolve(name);
    publish(stage(content, EnumSet.of(CreateFlag.CREATE)), target, Options.Rename.OVERWRITE);
  }

  private Path stage(byte[] content, EnumSet<CreateFlag> flags) throws IOException {
    Path staged = resolve(newStagingName());
    writeFile(staged, content, flags);
    return staged;
  }

  private void writeFile(Path path, byte[] content, EnumSet<CreateFlag> flags) throws IOException {
    try (FSDataOutputStream output =
        fileSystem.create(
            path,
            PERMISSION,
            flags,
            BUFFER_BYTES,
            fileSystem.getDefaultReplication(path),
            fileSystem.getDefaultBlockSize(path),
            null)) {
      output.write(content);
    }
  }

  private void publish(Path staged, Path target, Options.Rename option) throws IOException {
    try {
      fileSystem.rename(staged, target, option);
    } catch (FileNotFoundException e) {
      if (!fileSystem.exists(staged)) {
        throw new IOException("the outcome of creating " + target + " is unknown", e);
      }
      fileSystem.mkdirs(target.getParent());
      fileSystem.rename(staged, target, option);
    }
  }

  @Override
  public byte[] read(String name) throws IOException {
    try (FSDataInputStream input = fileSystem.open(resolve(name))) {
      return input.readAllBytes();
    } catch (EOFException e) {
      throw convertConnectionFailure(name, e);
    }
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    try (FSDataInputStream input = fileSystem.open(resolve(name))) {
      long size = ((HdfsDataInputStream) input).getVisibleLength();
      byte[] content = new byte[(int) Math.max(0, Math.min(maxLength, size - offset))];
      input.readFully(offset, content);
      return content;
    } catch (EOFException e) {
      throw convertConnectionFailure(name, e);
    }
  }

  /**
   * Hadoop throws {@link EOFException} when a NameNode or DataNode closes the connection. Callers
   * take that class for a truncated object, and give the object up for good.
   */
  private IOException convertConnectionFailure(String name, EOFException cause) {
    return new IOException("HDFS closed the connection while reading " + resolve(name), cause);
  }

  @Override
  protected List<Entry> listUnsorted(String directory) throws IOException {
    try {
      return Stream.of(fileSystem.listStatus(directory.isEmpty() ? root : resolve(directory)))
          .map(
              status ->
                  new Entry(
                      status.getPath().getName(),
                      status.isDirectory(),
                      status.getLen(),
                      status.getModificationTime()))
          .toList();
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    fileSystem.delete(resolve(name), true);
  }

  private Path resolve(String name) {
    return new Path(root + "/" + checkName(name));
  }
}
