package dev.tallow.plugin;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Descriptors.ServiceDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.RpcCallback;
import com.google.protobuf.RpcController;
import com.google.protobuf.Service;
import com.google.protobuf.ServiceException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcUtils;
import org.apache.hadoop.hbase.protobuf.generated.HBaseProtos.NameBytesPair;
import org.apache.hadoop.hbase.util.ByteStringer;

/**
 * Compresses the requests and replies of a {@link BinaryRpc} that cross the link. HBase's own
 * compressor skips coprocessor calls, and Deflate needs no library on HBase's class path.
 */
public final class CompressedRpc {
  private static final String ENCODING = "deflate";

  /** HBase's default limit for an uncompressed request. */
  private static final int MAX_CONTENT_BYTES = 256 << 20;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Runs before each request, and may block. */
  @FunctionalInterface
  public interface Pacer {
    void acquireBytes(long compressedByteCount) throws IOException;
  }

  private CompressedRpc() {}

  /** Returns a channel for blocking calls of a service from {@link #decorateService}. */
  public static CoprocessorRpcChannel decorateChannel(CoprocessorRpcChannel channel, Pacer pacer) {
    return new CoprocessorRpcChannel() {
      @Override
      public Message callBlockingMethod(
          MethodDescriptor method, RpcController controller, Message request, Message prototype)
          throws ServiceException {
        try {
          Message compressed = compressEnvelope(request);
          pacer.acquireBytes(compressed.getSerializedSize());
          return decompressEnvelope(
              channel.callBlockingMethod(method, controller, compressed, prototype));
        } catch (IOException e) {
          throw new ServiceException(e);
        }
      }

      @Override
      public void callMethod(
          MethodDescriptor method,
          RpcController controller,
          Message request,
          Message prototype,
          RpcCallback<Message> done) {
        throw new UnsupportedOperationException("a compressed call must be blocking");
      }
    };
  }

  /** Returns a service that also takes compressed requests, and compresses their replies. */
  public static Service decorateService(Service service) {
    return new Service() {
      @Override
      public void callMethod(
          MethodDescriptor method,
          RpcController controller,
          Message request,
          RpcCallback<Message> done) {
        if (!((NameBytesPair) request).getName().equals(ENCODING)) {
          service.callMethod(method, controller, request, done);
          return;
        }
        try {
          service.callMethod(
              method,
              controller,
              decompressEnvelope(request),
              reply -> done.run(compressEnvelope(reply)));
        } catch (IOException e) {
          CoprocessorRpcUtils.setControllerException(controller, e);
          done.run(getResponsePrototype(method));
        }
      }

      @Override
      public ServiceDescriptor getDescriptorForType() {
        return service.getDescriptorForType();
      }

      @Override
      public Message getRequestPrototype(MethodDescriptor method) {
        return service.getRequestPrototype(method);
      }

      @Override
      public Message getResponsePrototype(MethodDescriptor method) {
        return service.getResponsePrototype(method);
      }
    };
  }

  private static Message compressEnvelope(Message envelope) {
    ByteString.Output content = ByteString.newOutput();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream output = new DeflaterOutputStream(content, deflater, BUFFER_BYTES)) {
      ((NameBytesPair) envelope).getValue().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
    return NameBytesPair.newBuilder().setName(ENCODING).setValue(content.toByteString()).build();
  }

  private static Message decompressEnvelope(Message envelope) throws IOException {
    try (InputStream input =
        new InflaterInputStream(((NameBytesPair) envelope).getValue().newInput())) {
      byte[] content = input.readNBytes(MAX_CONTENT_BYTES);
      if (input.read() >= 0) {
        throw new IOException("a compressed message exceeds " + MAX_CONTENT_BYTES + " bytes");
      }
      return NameBytesPair.newBuilder().setName("").setValue(ByteStringer.wrap(content)).build();
    }
  }
}
