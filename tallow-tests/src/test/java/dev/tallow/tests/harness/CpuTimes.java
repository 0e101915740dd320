package dev.tallow.tests.harness;

import dev.tallow.devcluster.DevCluster;
import java.io.IOException;

/** The CPU time of whole processes, with their compiler and collector threads. */
public final class CpuTimes {
  private CpuTimes() {}

  public static double getOwnSeconds() {
    return getSeconds(ProcessHandle.current());
  }

  /** Sums over the running nodes whose names start with {@code namePrefix}. */
  public static double getSeconds(DevCluster cluster, String namePrefix) throws IOException {
    return cluster.listNodes().stream()
        .filter(node -> node.running() && node.name().startsWith(namePrefix))
        .mapToDouble(node -> getSeconds(ProcessHandle.of(node.pid()).orElseThrow()))
        .sum();
  }

  private static double getSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
