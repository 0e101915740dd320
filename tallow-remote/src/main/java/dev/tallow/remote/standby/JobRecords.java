package dev.tallow.remote.standby;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Named values at the standby through which servers share one job. Implementations are thread-safe.
 */
public interface JobRecords {
  Map<String, byte[]> readAll() throws IOException;

  /**
   * Durably sets a value if it is {@code expected}, where null is absent, and returns whether it
   * did.
   */
  boolean compareAndSet(String name, byte @Nullable [] expected, byte[] value) throws IOException;

  /** Deletes the records of this job and of the tenant's earlier ones. */
  void deleteAll() throws IOException;
}
