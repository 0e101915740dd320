package dev.tallow.common.store;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.ObjectRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes sorted cells into consecutive parts of about {@code maxPartBytes} raw bytes each. */
public final class PartSplitter {
  private final RunFormat format;
  private final RunFormat.Effort effort;
  private final long maxPartBytes;
  private final SegmentMerger.PartSink sink;
  private final List<ObjectRef> parts = new ArrayList<>();
  private RunFormat.Writer writer;

  public PartSplitter(
      RunFormat format, RunFormat.Effort effort, long maxPartBytes, SegmentMerger.PartSink sink) {
    this.format = format;
    this.effort = effort;
    this.maxPartBytes = maxPartBytes;
    this.sink = sink;
    this.writer = format.newWriter(effort);
  }

  public void append(String table, Cell cell) throws IOException {
    writer.append(table, cell);
    if (writer.getRawBytes() >= maxPartBytes) {
      parts.add(sink.store(writer.finish()));
      writer = format.newWriter(effort);
    }
  }

  /** Stores the last part, and returns all of them. */
  public List<ObjectRef> finish() throws IOException {
    if (writer.getRawBytes() > 0) {
      parts.add(sink.store(writer.finish()));
    }
    return parts;
  }
}
