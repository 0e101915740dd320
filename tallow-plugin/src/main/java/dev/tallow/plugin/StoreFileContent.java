package dev.tallow.plugin;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;

/** The HFile that a file in a store's directory is, links to or refers to. */
public final class StoreFileContent {
  private StoreFileContent() {}

  public static FileStatus getStatus(Configuration configuration, Path storeFile)
      throws IOException {
    FileSystem fileSystem = storeFile.getFileSystem(configuration);
    Path file =
        !HFileLink.isHFileLink(storeFile) && StoreFileInfo.isReference(storeFile)
            ? StoreFileInfo.getReferredToFile(storeFile)
            : storeFile;
    return HFileLink.isHFileLink(file)
        ? HFileLink.buildFromHFileLinkPattern(configuration, file).getFileStatus(fileSystem)
        : fileSystem.getFileStatus(file);
  }

  /** Opens the whole HFile, also if {@code storeFile} refers to half of it. */
  public static HFile.Reader openReader(Configuration configuration, Path storeFile)
      throws IOException {
    return HFile.createReader(
        storeFile.getFileSystem(configuration),
        getStatus(configuration, storeFile).getPath(),
        configuration);
  }

  /**
   * Throws unless the NameNode knows a replica of each block of {@code file} that no reader and no
   * DataNode's scanner has found corrupt. It reads no content.
   */
  public static void checkBlocks(FileSystem fileSystem, FileStatus file) throws IOException {
    BlockLocation[] blocks =
        file instanceof LocatedFileStatus located && located.getBlockLocations() != null
            ? located.getBlockLocations()
            : fileSystem.getFileBlockLocations(file, 0, file.getLen());
    for (BlockLocation block : blocks) {
      if (block.isCorrupt()) {
        throw new ChecksumException("every replica of a block is corrupt", block.getOffset());
      }
      if (block.getHosts().length == 0) {
        throw new IOException("no DataNode has the block at offset " + block.getOffset());
      }
    }
  }
}
