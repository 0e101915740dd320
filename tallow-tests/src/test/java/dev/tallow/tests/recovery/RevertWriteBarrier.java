package dev.tallow.tests.recovery;

import static org.awaitility.Awaitility.await;

import dev.tallow.tests.restore.InterferingObserver.Hook;
import java.io.Closeable;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;

/** Until it is closed, blocks a table's conditional writes before they take any lock. */
final class RevertWriteBarrier implements Closeable {
  private final FileSystem fileSystem;
  private final Path hookFile;
  private final Path blockedFile;

  RevertWriteBarrier(Connection connection, TableName table) throws IOException {
    Configuration configuration = connection.getConfiguration();
    hookFile = Hook.CONDITIONAL_WRITE.getFile(configuration, table);
    blockedFile = Hook.CONDITIONAL_WRITE.getBlockedFile(configuration, table);
    fileSystem = hookFile.getFileSystem(configuration);
    fileSystem.delete(blockedFile, true);
    fileSystem.mkdirs(hookFile);
  }

  /** Returns once a job has planned a batch and sent its writes. */
  void waitUntilBlocked() {
    await().atMost(RevertClient.TIMEOUT).until(() -> fileSystem.exists(blockedFile));
  }

  @Override
  public void close() throws IOException {
    fileSystem.delete(hookFile, true);
  }
}
