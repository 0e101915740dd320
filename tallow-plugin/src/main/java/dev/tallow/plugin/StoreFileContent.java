package dev.tallow.plugin;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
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
}
