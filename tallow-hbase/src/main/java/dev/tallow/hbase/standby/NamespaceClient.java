package dev.tallow.hbase.standby;

import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.NamespaceService;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ConnectionUtils;

/** Modifies a standby's namespace through {@link NamespaceService}. */
final class NamespaceClient {
  private static final int MAX_RETRY_COUNT = 10;
  private static final long RETRY_DELAY_MILLIS = 100;

  private NamespaceClient() {}

  /** Stores {@code namespace} with {@code fence} in place of any fence that it has. */
  static void writeDescriptor(Admin admin, NamespaceDescriptor namespace, Fence fence)
      throws IOException {
    NamespaceDescriptor modified =
        NamespaceDescriptor.create(namespace)
            .addConfiguration(Fence.PROPERTY, fence.format())
            .build();
    for (int retryCount = 0; ; retryCount++) {
      try {
        NamespaceService.requestModification(admin, modified);
        return;
      } catch (IOException e) {
        if (e instanceof DoNotRetryIOException
            || e instanceof InterruptedIOException
            || retryCount == MAX_RETRY_COUNT) {
          throw e;
        }
      }
      try {
        Thread.sleep(ConnectionUtils.getPauseTime(RETRY_DELAY_MILLIS, retryCount));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(
            "interrupted while modifying namespace " + modified.getName());
      }
    }
  }
}
