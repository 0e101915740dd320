package dev.tallow.rpc.link;

import dev.tallow.common.format.ByteInput;
import dev.tallow.common.format.ByteOutput;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.SenderReport;
import dev.tallow.common.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Encodes frames as a type byte and variable-length integers. */
final class FrameCodec {
  private static final int HELLO = 0;
  private static final int OPEN = 1;
  private static final int OPEN_RESUMABLE = 2;
  private static final int OPEN_RESUMED = 3;
  private static final int DATA = 4;
  private static final int REPORT = 5;
  private static final int ACK = 6;
  private static final int GRANT = 7;
  private static final int OFFSET = 8;
  private static final int END = 9;
  private static final int SLICE = 10;
  private static final int MAX_DEMAND_COUNT = 64;

  private FrameCodec() {}

  static void encode(Frame frame, ByteOutput output) {
    if (frame instanceof Frame.Hello hello) {
      output.writeByte(HELLO);
      output.writeText(hello.name());
    } else if (frame instanceof Frame.Open open) {
      int type = open.key() == 0 ? OPEN : open.resume() ? OPEN_RESUMED : OPEN_RESUMABLE;
      writeFields(output, type, open.callId(), open.headerLength(), open.payloadLength());
      output.writeText(open.method());
      if (type != OPEN) {
        output.writeUnsigned(open.key());
      }
    } else if (frame instanceof Frame.Data data) {
      writeFields(output, DATA, data.callId(), data.length());
      output.writeBytes(data.buffer(), data.offset(), data.length());
    } else if (frame instanceof Frame.Slice slice) {
      writeFields(output, SLICE, slice.position());
      encode(slice.open(), output);
      output.writeUnsigned(slice.length());
      output.writeBytes(slice.buffer(), slice.offset(), slice.length());
    } else if (frame instanceof Frame.Report report) {
      writeReport(report.report(), output);
    } else if (frame instanceof Frame.Grant grant) {
      writeFields(output, GRANT, grant.lane().ordinal(), grant.grantedBytes());
    } else if (frame instanceof Frame.Offset offset) {
      writeFields(output, OFFSET, offset.callId(), offset.offset());
    } else if (frame instanceof Frame.End end) {
      writeFields(output, END, end.callId(), end.outcome().ordinal());
    } else {
      output.writeByte(ACK);
    }
  }

  private static void writeReport(SenderReport report, ByteOutput output) {
    writeFields(
        output,
        REPORT,
        report.bandwidth(),
        report.deliveredBytes(),
        report.unscheduledBytes(),
        report.inFlightBytes(),
        report.roundTripMillis());
    for (Lane lane : Lane.values()) {
      output.writeUnsigned(report.getLane(lane).consumedBytes());
      output.writeUnsigned(report.getLane(lane).demands().size());
      long previousRank = 0;
      for (SenderReport.Demand demand : report.getLane(lane).demands()) {
        output.writeUnsigned(demand.rank() - previousRank);
        output.writeUnsigned(demand.byteCount());
        previousRank = demand.rank();
      }
    }
  }

  private static void writeFields(ByteOutput output, int type, long... fields) {
    output.writeByte(type);
    for (long field : fields) {
      output.writeUnsigned(field);
    }
  }

  static List<Frame> decode(byte[] message) throws CorruptObjectException {
    ByteInput input = new ByteInput("link message", message, 0, message.length);
    List<Frame> frames = new ArrayList<>();
    while (input.getRemaining() > 0) {
      frames.add(readFrame(input));
    }
    return frames;
  }

  private static Frame readFrame(ByteInput input) throws CorruptObjectException {
    int type = input.readByte();
    return switch (type) {
      case HELLO -> new Frame.Hello(input.readText());
      case OPEN, OPEN_RESUMABLE, OPEN_RESUMED -> readOpen(input, type);
      case SLICE -> {
        int position = input.readBounded("slice position", 2 * LinkProtocol.MAX_BODY_BYTES);
        Frame.Open open = readOpen(input, input.readByte());
        int length = input.readBounded("slice length", input.getRemaining());
        yield new Frame.Slice(open, position, input.getBuffer(), input.skip(length), length);
      }
      case DATA -> {
        long callId = input.readUnsigned();
        int length = input.readBounded("data length", input.getRemaining());
        yield new Frame.Data(callId, input.getBuffer(), input.skip(length), length);
      }
      case REPORT -> new Frame.Report(readReport(input));
      case ACK -> new Frame.Ack();
      case GRANT -> new Frame.Grant(readConstant(input, Lane.values()), input.readUnsigned());
      case OFFSET ->
          new Frame.Offset(input.readUnsigned(), input.readBounded("offset", Integer.MAX_VALUE));
      case END -> new Frame.End(input.readUnsigned(), readConstant(input, Frame.Outcome.values()));
      default -> throw input.newError("frame type " + type + " is unknown");
    };
  }

  private static Frame.Open readOpen(ByteInput input, int type) throws CorruptObjectException {
    if (type < OPEN || type > OPEN_RESUMED) {
      throw input.newError("frame type " + type + " does not open a request");
    }
    long callId = input.readUnsigned();
    int headerLength = input.readBounded("header length", LinkProtocol.MAX_BODY_BYTES);
    int payloadLength = input.readBounded("payload length", LinkProtocol.MAX_BODY_BYTES);
    String method = input.readText();
    long key = type == OPEN ? 0 : input.readUnsigned();
    return new Frame.Open(callId, method, headerLength, payloadLength, key, type == OPEN_RESUMED);
  }

  private static <T> T readConstant(ByteInput input, T[] values) throws CorruptObjectException {
    return values[input.readBounded("enum ordinal", values.length - 1)];
  }

  private static SenderReport readReport(ByteInput input) throws CorruptObjectException {
    long bandwidth = input.readUnsigned();
    long deliveredBytes = input.readUnsigned();
    long unscheduledBytes = input.readUnsigned();
    long inFlightBytes = input.readUnsigned();
    long roundTripMillis = input.readUnsigned();
    Map<Lane, SenderReport.LaneReport> lanes = new EnumMap<>(Lane.class);
    for (Lane lane : Lane.values()) {
      long consumedBytes = input.readUnsigned();
      List<SenderReport.Demand> demands = new ArrayList<>();
      long rank = 0;
      for (int count = input.readBounded("demand count", MAX_DEMAND_COUNT); count > 0; count--) {
        rank += input.readUnsigned();
        demands.add(new SenderReport.Demand(rank, input.readUnsigned()));
      }
      lanes.put(lane, new SenderReport.LaneReport(consumedBytes, demands));
    }
    return new SenderReport(
        bandwidth, deliveredBytes, unscheduledBytes, inFlightBytes, roundTripMillis, lanes);
  }
}
