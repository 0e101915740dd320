package dev.tallow.workload.history;

import com.google.common.base.Throwables;
import java.net.ConnectException;
import java.util.List;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.NoServerForRegionException;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.ipc.FailedServerException;
import org.apache.hadoop.hbase.ipc.ServerNotRunningYetException;

/** What the client learned about a request that it sent once. */
public enum Outcome {
  ACKNOWLEDGED,
  /** The request was rejected before it could change anything. */
  FAILED,
  /** The request may have been applied, or may be applied at any later time. */
  UNKNOWN;

  private static final List<Class<?>> REJECTIONS =
      List.of(
          NotServingRegionException.class,
          RegionTooBusyException.class,
          ConnectException.class,
          NoServerForRegionException.class,
          FailedServerException.class,
          ServerNotRunningYetException.class);

  static Outcome classify(Throwable error) {
    if (error instanceof RetriesExhaustedWithDetailsException) {
      // Table.mutateRow locates each mutation separately, and sends the whole request to every
      // server that it finds. The error of one mutation therefore says nothing about the request.
      return UNKNOWN;
    }
    return Throwables.getCausalChain(error).stream()
            .anyMatch(cause -> REJECTIONS.stream().anyMatch(type -> type.isInstance(cause)))
        ? FAILED
        : UNKNOWN;
  }
}
