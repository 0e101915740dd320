package dev.tallow.plugin.source;

import com.google.protobuf.ByteString;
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
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcUtils;
import org.apache.hadoop.hbase.protobuf.generated.HBaseProtos;
import org.apache.hadoop.hbase.protobuf.generated.HBaseProtos.NameBytesPair;

/**
 * The coprocessor RPC that returns a {@link ServerSample}. It uses HBase's own port and
 * authentication, and one of HBase's messages as its envelope, so it needs no generated code.
 */
public final class SampleService implements Service {
  private static final ServiceDescriptor DESCRIPTOR = buildDescriptor();
  private static final NameBytesPair ENVELOPE = NameBytesPair.newBuilder().setName("").build();

  private final Callable<ServerSample> sampler;

  SampleService(Callable<ServerSample> sampler) {
    this.sampler = sampler;
  }

  /** Calls the service of the server behind {@code channel}. */
  public static ServerSample requestSample(CoprocessorRpcChannel channel) throws IOException {
    try {
      Message reply =
          channel.callBlockingMethod(DESCRIPTOR.getMethods().get(0), null, ENVELOPE, ENVELOPE);
      return RecordCodec.decode(
          ((NameBytesPair) reply).getValue().toByteArray(), ServerSample::read);
    } catch (ServiceException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  @Override
  public void callMethod(
      MethodDescriptor method,
      RpcController controller,
      Message request,
      RpcCallback<Message> done) {
    try {
      byte[] sample = RecordCodec.encode(sampler.call()::write);
      done.run(ENVELOPE.toBuilder().setValue(ByteString.copyFrom(sample)).build());
    } catch (Exception e) {
      CoprocessorRpcUtils.setControllerException(
          controller, new DoNotRetryIOException(e.toString(), e));
      // The master builds the reply before it looks at the controller.
      done.run(ENVELOPE);
    }
  }

  @Override
  public ServiceDescriptor getDescriptorForType() {
    return DESCRIPTOR;
  }

  @Override
  public Message getRequestPrototype(MethodDescriptor method) {
    return ENVELOPE;
  }

  @Override
  public Message getResponsePrototype(MethodDescriptor method) {
    return ENVELOPE;
  }

  private static ServiceDescriptor buildDescriptor() {
    String envelope = "." + NameBytesPair.getDescriptor().getFullName();
    FileDescriptorProto file =
        FileDescriptorProto.newBuilder()
            .setName("TallowSource.proto")
            .setPackage("tallow")
            .addDependency(HBaseProtos.getDescriptor().getName())
            .addService(
                ServiceDescriptorProto.newBuilder()
                    .setName("TallowSource")
                    .addMethod(
                        MethodDescriptorProto.newBuilder()
                            .setName("GetSample")
                            .setInputType(envelope)
                            .setOutputType(envelope)))
            .build();
    try {
      return FileDescriptor.buildFrom(file, new FileDescriptor[] {HBaseProtos.getDescriptor()})
          .getServices()
          .get(0);
    } catch (DescriptorValidationException e) {
      throw new IllegalStateException("the descriptor of service TallowSource is invalid", e);
    }
  }
}
