package dev.tallow.plugin.standby;

import org.apache.hadoop.hbase.ipc.RpcCall;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.ipc.ServerCall;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.jspecify.annotations.Nullable;

/**
 * A batch or bulk load that has begun. HBase skips the hook that ends it if another hook throws,
 * but still answers its call.
 */
record RunningWrite(long startTime, @Nullable RpcCall call) {
  static RunningWrite createForCurrentCall() {
    return new RunningWrite(
        EnvironmentEdgeManager.currentTime(), RpcServer.getCurrentCall().orElse(null));
  }

  boolean isAnswered() {
    return call instanceof ServerCall<?> serverCall && serverCall.getResponse() != null;
  }
}
