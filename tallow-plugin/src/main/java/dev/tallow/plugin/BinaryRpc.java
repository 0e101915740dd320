package dev.tallow.plugin;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.MethodDescriptorProto;
import com.google.protobuf.DescriptorProtos.ServiceDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Descriptors.ServiceDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.RpcCallback;
import com.google.protobuf.RpcController;
import com.google.protobuf.Service;
import com.google.protobuf.ServiceException;
import java.io.IOException;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcUtils;
import org.apache.hadoop.hbase.protobuf.generated.HBaseProtos;
import org.apache.hadoop.hbase.protobuf.generated.HBaseProtos.NameBytesPair;
import org.apache.hadoop.hbase.util.ByteStringer;

/**
 * A coprocessor service with one method from bytes to bytes. It uses HBase's own port and
 * authentication, and one of HBase's messages as its envelope, so it needs no generated code.
 */
public final class BinaryRpc {
  private static final NameBytesPair ENVELOPE = NameBytesPair.newBuilder().setName("").build();

  private final ServiceDescriptor descriptor;

  /** The server's side of the method. */
  public interface Handler {
    byte[] handleRequest(byte[] request) throws IOException;
  }

  public BinaryRpc(String serviceName, String methodName) {
    String envelope = "." + NameBytesPair.getDescriptor().getFullName();
    FileDescriptorProto file =
        FileDescriptorProto.newBuilder()
            .setName(serviceName + ".proto")
            .setPackage("tallow")
            .addDependency(HBaseProtos.getDescriptor().getName())
            .addService(
                ServiceDescriptorProto.newBuilder()
                    .setName(serviceName)
                    .addMethod(
                        MethodDescriptorProto.newBuilder()
                            .setName(methodName)
                            .setInputType(envelope)
                            .setOutputType(envelope)))
            .build();
    try {
      descriptor =
          FileDescriptor.buildFrom(file, new FileDescriptor[] {HBaseProtos.getDescriptor()})
              .getServices()
              .get(0);
    } catch (DescriptorValidationException e) {
      throw new IllegalStateException(
          "the descriptor of service " + serviceName + " is invalid", e);
    }
  }

  /** Calls the server behind {@code channel}, without retries. It does not copy {@code request}. */
  public byte[] sendRequest(CoprocessorRpcChannel channel, byte[] request) throws IOException {
    try {
      return unwrapBytes(
          channel.callBlockingMethod(
              descriptor.getMethods().get(0), null, wrapBytes(request), ENVELOPE));
    } catch (ServiceException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  public Service createService(Handler handler) {
    return new Service() {
      @Override
      public void callMethod(
          MethodDescriptor method,
          RpcController controller,
          Message request,
          RpcCallback<Message> done) {
        try {
          done.run(wrapBytes(handler.handleRequest(unwrapBytes(request))));
        } catch (IOException e) {
          CoprocessorRpcUtils.setControllerException(controller, e);
          // The master builds the reply before it looks at the controller.
          done.run(ENVELOPE);
        }
      }

      @Override
      public ServiceDescriptor getDescriptorForType() {
        return descriptor;
      }

      @Override
      public Message getRequestPrototype(MethodDescriptor method) {
        return ENVELOPE;
      }

      @Override
      public Message getResponsePrototype(MethodDescriptor method) {
        return ENVELOPE;
      }
    };
  }

  private static Message wrapBytes(byte[] content) {
    return ENVELOPE.toBuilder().setValue(ByteStringer.wrap(content)).build();
  }

  private static byte[] unwrapBytes(Message envelope) {
    return ((NameBytesPair) envelope).getValue().toByteArray();
  }
}
