package dev.tallow.rpc.link;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.store.DocumentFormat;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** The gRPC method that carries the link, and the limits that both ends observe. */
final class LinkProtocol {
  /** The name holds the protocol's version, so a peer of another version answers UNIMPLEMENTED. */
  static final String SERVICE = "tallow.link.v1";

  /** The limit of a request's header, its payload, and a response. */
  static final int MAX_BODY_BYTES = 128 << 20;

  /** The most data in one frame. A message is sent once it is this large. */
  static final int SLICE_BYTES = 64 << 10;

  static final int MAX_MESSAGE_BYTES = 4 * SLICE_BYTES;

  /** Large enough never to bind: credit limits what is in flight. */
  static final int FLOW_CONTROL_BYTES = 256 << 20;

  /** TLS record, HTTP/2 frame and gRPC message headers of one message. */
  static final int MESSAGE_OVERHEAD_BYTES = 36;

  static final MethodDescriptor<byte[], byte[]> STREAM =
      MethodDescriptor.newBuilder(new BytesMarshaller(), new BytesMarshaller())
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName(SERVICE + "/stream")
          .build();

  /** On a control connection: the id of the session that it starts. */
  static final Metadata.Key<String> SESSION_HEADER =
      Metadata.Key.of("tallow-session", Metadata.ASCII_STRING_MARSHALLER);

  /** On a data connection: the id of the session that it joins. */
  static final Metadata.Key<String> STRIPE_HEADER =
      Metadata.Key.of("tallow-stripe-of", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> VERSION_HEADER =
      Metadata.Key.of("tallow-version", Metadata.ASCII_STRING_MARSHALLER);

  private LinkProtocol() {}

  static Metadata buildHeaders() {
    Metadata headers = new Metadata();
    headers.put(VERSION_HEADER, Integer.toString(DocumentFormat.VERSION));
    return headers;
  }

  /** Returns the peer's {@link DocumentFormat#VERSION}. Version 1 sends none. */
  static int readVersion(Metadata headers) {
    return Optional.ofNullable(headers.get(VERSION_HEADER)).map(Ints::tryParse).orElse(1);
  }

  /** Parses {@code host:port}; {@code setting} appears in the error message. */
  static HostAndPort parseAddress(Setting<?> setting, String text) {
    try {
      HostAndPort address = HostAndPort.fromString(text);
      if (address.hasPort()) {
        return address;
      }
    } catch (IllegalArgumentException e) {
      throw new ConfigException("configuration key " + setting.key() + ": " + e.getMessage());
    }
    throw new ConfigException(
        "configuration key " + setting.key() + " has the value '" + text + "': expected host:port");
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        if (stream instanceof KnownLength) {
          byte[] message = new byte[stream.available()];
          stream.readNBytes(message, 0, message.length);
          return message;
        }
        return stream.readAllBytes();
      } catch (IOException e) {
        throw Status.INTERNAL.withCause(e).asRuntimeException();
      }
    }
  }
}
