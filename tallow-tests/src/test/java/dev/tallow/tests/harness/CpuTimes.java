package dev.tallow.tests.harness;

import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import java.io.IOException;

/** The CPU time of whole processes, with their compiler and collector threads. */
public final class CpuTimes {
  private CpuTimes() {}

  public static double getOwnSeconds() {
    return getSeconds(ProcessHandle.current());
  }

  /** Sums over the running nodes whose names start with {@code namePrefix}. */
  public static double getSeconds(DevCluster cluster, String namePrefix) throws IOException {
    double seconds = 0;
    for (Node node : cluster.getSpec().listNodes()) {
      if (node.getName().startsWith(namePrefix)) {
        seconds += cluster.findProcess(node.getName()).map(CpuTimes::getSeconds).orElse(0.0);
      }
    }
    return seconds;
  }

  private static double getSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
