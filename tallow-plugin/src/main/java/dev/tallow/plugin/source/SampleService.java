package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;

/** The coprocessor RPC that returns a {@link ServerSample}. */
public final class SampleService {
  private static final BinaryRpc RPC = new BinaryRpc("TallowSource", "GetSample");

  private SampleService() {}

  static Service createService(Callable<ServerSample> sampler) {
    return RPC.createService(
        request -> {
          try {
            return RecordCodec.encode(sampler.call()::write);
          } catch (Exception e) {
            throw new DoNotRetryIOException(e.toString(), e);
          }
        });
  }

  /** Calls the service of the server behind {@code channel}. */
  public static ServerSample requestSample(CoprocessorRpcChannel channel) throws IOException {
    return RecordCodec.decode(RPC.sendRequest(channel, new byte[0]), ServerSample::read);
  }
}
