package dev.tallow.hbase.restore;

import dev.tallow.common.link.ReturnBudget;
import java.io.FilterOutputStream;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/** Charges every byte of a new file to a budget, after HBase has encoded and compressed it. */
final class PacedFileSystem extends FilterFileSystem {
  private final ReturnBudget budget;

  PacedFileSystem(FileSystem target, ReturnBudget budget) {
    super(target);
    setConf(target.getConf());
    this.budget = budget;
  }

  @Override
  public FSDataOutputStream create(
      Path file,
      FsPermission permission,
      boolean overwrite,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    return new FSDataOutputStream(
        new FilterOutputStream(
            super.create(
                file, permission, overwrite, bufferSize, replication, blockSize, progress)) {
          @Override
          public void write(int value) throws IOException {
            budget.acquireBytes(1);
            out.write(value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            budget.acquireBytes(length);
            out.write(bytes, offset, length);
          }
        },
        null);
  }
}
