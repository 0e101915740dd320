package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import dev.tallow.plugin.PluginLinkage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;

/**
 * The coprocessor RPC that lists a server's drained namespaces: it refuses their changes, and every
 * change that it admitted earlier is durable or has failed. The call does not wait.
 */
public final class DrainService {
  /** Initialized on first use, where a failure is caught. */
  private static final class Method {
    static final BinaryRpc RPC = new BinaryRpc("TallowDrain", "ListDrained");
  }

  private DrainService() {}

  /** Returns {@code services}, with this one unless the plugin is inactive. */
  static List<Service> addService(List<Service> services, Callable<Set<String>> listDrained) {
    List<Service> result = new ArrayList<>(services);
    Hook.runGuarded(
        () -> {
          if (PluginLinkage.findSourceFault().isEmpty()) {
            BoundedCalls calls = new BoundedCalls("a read of the fences", SampleService.TIMEOUT);
            result.add(
                Method.RPC.createService(
                    request -> calls.runCall(() -> answerRequest(listDrained))));
          }
        },
        cause -> {});
    return result;
  }

  private static byte[] answerRequest(Callable<Set<String>> listDrained) throws IOException {
    try {
      Set<String> namespaces = listDrained.call();
      return RecordCodec.encode(output -> RecordCodec.writeStrings(output, namespaces));
    } catch (Exception | Error e) {
      throw new DoNotRetryIOException(e.toString(), e);
    }
  }

  /** Calls the service of the master or RegionServer behind {@code channel}. */
  public static Set<String> listDrainedNamespaces(CoprocessorRpcChannel channel)
      throws IOException {
    return RecordCodec.decode(
        Method.RPC.sendRequest(channel, new byte[0]), RecordCodec::readStrings);
  }
}
