package dev.tallow.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.RpcCallback;
import com.google.protobuf.RpcController;
import com.google.protobuf.Service;
import com.google.protobuf.ServiceException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.ipc.ServerRpcController;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

class CompressedRpcTest {
  private static final BinaryRpc RPC = new BinaryRpc("Echo", "Call");
  private static final byte[] CONTENT = Bytes.toBytes("row:family:qualifier ".repeat(10_000));

  private final List<Message> messages = new ArrayList<>();
  private final List<Long> pacedByteCounts = new ArrayList<>();

  @Test
  void requestAndReplyAreCompressedAndTheRequestIsPacedByItsCompressedSize() throws IOException {
    assertThat(RPC.sendRequest(openCompressedChannel(request -> request), CONTENT))
        .isEqualTo(CONTENT);

    assertThat(messages)
        .hasSize(2)
        .allMatch(message -> message.getSerializedSize() < CONTENT.length / 10);
    assertThat(pacedByteCounts).containsExactly((long) messages.get(0).getSerializedSize());
  }

  @Test
  void uncompressedRequestGetsAnUncompressedReply() throws IOException {
    assertThat(RPC.sendRequest(openChannel(request -> request), CONTENT)).isEqualTo(CONTENT);
  }

  @Test
  void failureOfTheHandlerReachesTheCaller() {
    CoprocessorRpcChannel channel =
        openCompressedChannel(
            request -> {
              throw new IOException("the fence refused it");
            });

    assertThatThrownBy(() -> RPC.sendRequest(channel, CONTENT)).hasMessage("the fence refused it");
  }

  private CoprocessorRpcChannel openCompressedChannel(BinaryRpc.Handler handler) {
    return CompressedRpc.decorateChannel(openChannel(handler), pacedByteCounts::add);
  }

  private CoprocessorRpcChannel openChannel(BinaryRpc.Handler handler) {
    Service service = CompressedRpc.decorateService(RPC.createService(handler));
    return new CoprocessorRpcChannel() {
      @Override
      public Message callBlockingMethod(
          MethodDescriptor method, RpcController unused, Message request, Message prototype)
          throws ServiceException {
        ServerRpcController controller = new ServerRpcController();
        messages.add(request);
        callMethod(method, controller, request, prototype, messages::add);
        if (controller.failedOnException()) {
          throw new ServiceException(controller.getFailedOn());
        }
        return messages.get(1);
      }

      @Override
      public void callMethod(
          MethodDescriptor method,
          RpcController controller,
          Message request,
          Message prototype,
          RpcCallback<Message> done) {
        service.callMethod(method, controller, request, done);
      }
    };
  }
}
