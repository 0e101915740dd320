package dev.tallow.workload;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.client.Connection;

/** Writes through the stock HBase client and judges copies by what the client observed. */
public interface Workload extends Closeable {
  /** Starts or restarts the writer threads. */
  void start();

  /** Stops the writers and waits for their requests. Later checks do not contact the source. */
  void stop() throws IOException;

  /**
   * Scans this workload's tables of one tenant and compares them with the record. Other tables in
   * the namespace are ignored. The writers may be running.
   *
   * @param connection the cluster that holds the copy
   * @param namespace the copy's namespace
   */
  CheckResult check(String tenant, Connection connection, String namespace, Cut cut)
      throws IOException;

  /** Checks one copy against several workloads that all have a table of {@code tenant}. */
  static CheckResult checkAll(
      List<Workload> workloads, String tenant, Connection connection, String namespace, Cut cut)
      throws IOException {
    CheckResult result = CheckResult.EMPTY;
    for (Workload workload : workloads) {
      result = result.merge(workload.check(tenant, connection, namespace, cut));
    }
    return result;
  }
}
