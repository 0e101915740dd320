package dev.tallow.common.format;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.NewerFormatException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A short segment of a tenant's log together with the bytes of its parts. The encoded form is the
 * same on the link and in a group log: {@code T}, {@code F} and the version; the term, {@code from}
 * and {@code to - from}; the clock error + 1, or 0 if it is not measured; the length of a document
 * with the operations, and that document; the number of parts, and for each its raw size, its
 * length and its run; a CRC-32C.
 *
 * <p>A frame holds nothing that a catalog must react to: no gap, no net changes, no drop of the
 * namespace and no invalidation of a table. A chain that reaches a frame's start therefore reaches
 * its end.
 */
public final class LogFrame {
  /**
   * The limit of an encoded frame. A busy tenant's log of a few seconds must fit, because a segment
   * makes the server fold its frames first.
   */
  public static final int MAX_BYTES = 24 << 20;

  public static final int MAX_PART_COUNT = 64;

  private static final byte[] HEADER = {'T', 'F', 1};
  private static final CborDocumentFormat DOCUMENTS = new CborDocumentFormat();

  private final long term;
  private final long from;
  private final long to;
  private final @Nullable Long clockErrorMillis;
  private final byte[] operationsDocument;
  private final List<TimedOperation> operations;
  private final List<Part> parts;
  private final byte[] content;
  private final Supplier<Segment> segment = Suppliers.memoize(this::buildSegment);

  /** The document of a frame's operations. */
  record Operations(List<TimedOperation> operations) {}

  private record Part(long rawBytes, int offset, int length) {}

  private LogFrame(String name, byte[] content)
      throws CorruptObjectException, NewerFormatException {
    if (content.length > MAX_BYTES) {
      throw new CorruptObjectException(
          name, "the frame has %d bytes, over the limit %d".formatted(content.length, MAX_BYTES));
    }
    ByteInput input = Crc.verify(name, "the frame", content);
    input.expectHeader(HEADER, "frame");
    this.content = content;
    this.term = input.readUnsigned();
    this.from = input.readUnsigned();
    this.to = from + input.readUnsigned();
    if (term < 0 || from < 0 || to <= from) {
      throw input.newError("the frame has term=%d, from=%d and to=%d".formatted(term, from, to));
    }
    int clockErrorCode = input.readBounded("clock error", Integer.MAX_VALUE);
    this.clockErrorMillis = clockErrorCode == 0 ? null : Long.valueOf(clockErrorCode - 1);
    this.operationsDocument = input.readBytes(input.readBounded("operations length", MAX_BYTES));
    this.operations = readOperations(input, operationsDocument, from, to);
    this.parts = readParts(input);
    if (input.getRemaining() > 0) {
      throw input.newError(input.getRemaining() + " bytes follow the frame's last part");
    }
  }

  /** Parses {@code content} without copying it; {@code name} appears in error messages. */
  public static LogFrame parse(String name, byte[] content)
      throws CorruptObjectException, NewerFormatException {
    return new LogFrame(name, content);
  }

  /**
   * Encodes {@code segment} of the primary site's {@code term}, given the bytes of its parts.
   *
   * @throws IllegalArgumentException if the result would exceed {@link #MAX_BYTES}, or the segment
   *     is a gap, is net, or has an operation that is outside its range or fails {@link #canHold}
   */
  public static LogFrame encode(long term, Segment segment, List<byte[]> partContents) {
    Preconditions.checkArgument(
        segment.gap() == null && !segment.isNet() && partContents.size() == segment.parts().size(),
        "a frame with %s parts cannot hold %s",
        partContents.size(),
        segment);
    ByteOutput output = new ByteOutput();
    output.writeBytes(HEADER);
    output.writeUnsigned(term);
    output.writeUnsigned(segment.from());
    output.writeUnsigned(segment.to() - segment.from());
    output.writeUnsigned(segment.clockErrorMillis() == null ? 0 : segment.clockErrorMillis() + 1);
    List<TimedOperation> operations = segment.operations();
    byte[] document =
        operations.isEmpty() ? Cell.EMPTY : DOCUMENTS.encode(new Operations(operations));
    output.writeUnsigned(document.length);
    output.writeBytes(document);
    output.writeUnsigned(partContents.size());
    for (int index = 0; index < partContents.size(); index++) {
      output.writeUnsigned(segment.parts().get(index).rawBytes());
      output.writeUnsigned(partContents.get(index).length);
      output.writeBytes(partContents.get(index));
    }
    try {
      return parse("(" + segment.from() + ", " + segment.to() + "]", Crc.seal(output));
    } catch (CorruptObjectException | NewerFormatException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Returns a frame for a range in which the tenant changed nothing. */
  public static LogFrame ofIdle(long term, long from, long to) {
    return encode(term, Segment.ofIdle(from, to), List.of());
  }

  /** Whether a frame may have {@code operation}. The others need a commit to the catalog. */
  public static boolean canHold(Operation operation) {
    return !(operation instanceof Operation.DropNamespace
        || operation instanceof Operation.InvalidateTable
        || operation instanceof Operation.RollBack);
  }

  private static List<TimedOperation> readOperations(
      ByteInput input, byte[] document, long from, long to)
      throws CorruptObjectException, NewerFormatException {
    if (document.length == 0) {
      return List.of();
    }
    List<TimedOperation> operations = parseOperations(input.getObjectName(), document);
    if (operations == null) {
      throw input.newError("the frame's document has no list of operations");
    }
    long minTime = from + 1;
    for (TimedOperation timed : operations) {
      if (timed == null || timed.operation() == null || !canHold(timed.operation())) {
        throw input.newError("a frame cannot hold the operation " + timed);
      }
      if (timed.commitTime() < minTime || timed.commitTime() > to) {
        throw input.newError(
            "an operation has commitTime=%d, outside [%d, %d]"
                .formatted(timed.commitTime(), minTime, to));
      }
      minTime = timed.commitTime();
    }
    return List.copyOf(operations);
  }

  private static List<Part> readParts(ByteInput input) throws CorruptObjectException {
    List<Part> parts = new ArrayList<>();
    for (int count = input.readBounded("part count", MAX_PART_COUNT); count > 0; count--) {
      int rawBytes = input.readBounded("raw size of a part", Integer.MAX_VALUE);
      int length = input.readBounded("part length", MAX_BYTES);
      parts.add(new Part(rawBytes, input.skip(length), length));
    }
    return parts;
  }

  public long getTerm() {
    return term;
  }

  public long getFrom() {
    return from;
  }

  public long getTo() {
    return to;
  }

  /** See {@link Segment#clockErrorMillis}. */
  public @Nullable Long getClockErrorMillis() {
    return clockErrorMillis;
  }

  /** Returns the size of the encoded operations. */
  public int getOperationBytes() {
    return operationsDocument.length;
  }

  /** Returns the encoded operations, for {@link #parseOperations}; no bytes if there are none. */
  public byte[] copyOperations() {
    return operationsDocument.clone();
  }

  public static List<TimedOperation> parseOperations(String name, byte[] document)
      throws CorruptObjectException, NewerFormatException {
    return DOCUMENTS.decode(name, document, Operations.class).operations();
  }

  public boolean isIdle() {
    return parts.isEmpty() && operations.isEmpty();
  }

  /** Returns the encoded frame, which the caller must not modify. */
  public byte[] getContent() {
    return content;
  }

  /** Returns the frame as a segment. Its parts' names are unique within the tenant's log. */
  public Segment toSegment() {
    return segment.get();
  }

  private Segment buildSegment() {
    List<ObjectRef> references = new ArrayList<>();
    for (Part part : parts) {
      long checksum = Checksums.compute(content, part.offset(), part.length());
      String name = "frames/" + to + "." + references.size();
      references.add(new ObjectRef(name, part.length(), checksum, part.rawBytes()));
    }
    return new Segment(from, to, List.copyOf(references), operations, null)
        .withClockError(clockErrorMillis);
  }

  /** Whether the frame has an {@link Operation.StartMaster} at or before {@code time}. */
  public boolean hasMasterStartUpTo(long time) {
    return operations.stream()
        .anyMatch(
            timed ->
                timed.commitTime() <= time && timed.operation() instanceof Operation.StartMaster);
  }

  /** See {@link Segment#trimTo}. The parts stay whole, and readers skip their earlier cells. */
  public LogFrame trimTo(long time) {
    return moveToTerm(term, time);
  }

  /** As {@link #trimTo}, for {@code newTerm}. */
  public LogFrame moveToTerm(long newTerm, long time) {
    return time <= from && newTerm == term
        ? this
        : encode(
            newTerm,
            toSegment().trimTo(time),
            IntStream.range(0, parts.size()).mapToObj(this::copyPart).toList());
  }

  /** Returns the size of the parts' cells before their encoding. */
  public long getRawBytes() {
    return parts.stream().mapToLong(Part::rawBytes).sum();
  }

  /** Returns a copy of the part with that {@code index} in {@link #toSegment}. */
  public byte[] copyPart(int index) {
    return copyPartRange(index, 0, Integer.MAX_VALUE);
  }

  /** As {@link #copyPart}, for at most {@code maxLength} bytes from {@code offset} on. */
  public byte[] copyPartRange(int index, long offset, int maxLength) {
    Part part = parts.get(index);
    int end = (int) Math.min(part.length(), offset + maxLength);
    return Arrays.copyOfRange(
        content, part.offset() + (int) Math.min(offset, end), part.offset() + end);
  }

  @Override
  public String toString() {
    return "frame (%d, %d] of term %d".formatted(from, to, term);
  }
}
