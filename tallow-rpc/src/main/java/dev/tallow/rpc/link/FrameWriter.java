package dev.tallow.rpc.link;

import dev.tallow.common.format.ByteOutput;
import java.util.function.Consumer;

/** Packs frames into messages. Not thread-safe. */
final class FrameWriter {
  private final Consumer<byte[]> stream;
  private ByteOutput message = new ByteOutput();

  FrameWriter(Consumer<byte[]> stream) {
    this.stream = stream;
  }

  void write(Frame frame) {
    FrameCodec.encode(frame, message);
    if (message.getSize() >= LinkProtocol.SLICE_BYTES) {
      sendMessage();
    }
  }

  void writeData(long callId, byte[] buffer, int offset, int length) {
    for (int start = 0; start < length; start += LinkProtocol.SLICE_BYTES) {
      int sliceLength = Math.min(LinkProtocol.SLICE_BYTES, length - start);
      write(new Frame.Data(callId, buffer, offset + start, sliceLength));
    }
  }

  boolean hasFrames() {
    return message.getSize() > 0;
  }

  /** Sends the buffered frames, or a message without frames. */
  void sendMessage() {
    byte[] content = message.toArray();
    message = new ByteOutput();
    stream.accept(content);
  }
}
