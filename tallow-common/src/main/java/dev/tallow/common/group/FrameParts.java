package dev.tallow.common.group;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Frames as segments, and a read-only store of their parts, for the code that reads segments. */
public final class FrameParts implements ObjectStore {
  /** The directory that the names of the parts are relative to. */
  public static final String DIRECTORY = "";

  private final List<Segment> segments = new ArrayList<>();
  private final Map<String, Part> parts = new HashMap<>();

  private record Part(LogFrame frame, int index) {}

  public FrameParts(List<LogFrame> frames) {
    for (LogFrame frame : frames) {
      Segment segment = frame.toSegment();
      segments.add(segment);
      for (int index = 0; index < segment.parts().size(); index++) {
        parts.put(segment.parts().get(index).name(), new Part(frame, index));
      }
    }
  }

  public List<Segment> listSegments() {
    return segments;
  }

  @Override
  public byte[] read(String name) throws FileNotFoundException {
    return readUpTo(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws FileNotFoundException {
    Part part = parts.get(name);
    if (part == null) {
      throw new FileNotFoundException("no frame has the part " + name);
    }
    return part.frame().copyPartRange(part.index(), offset, maxLength);
  }

  @Override
  public boolean create(String name, byte[] content) {
    throw createRefusal("create", name);
  }

  @Override
  public void replace(String name, byte[] content) {
    throw createRefusal("replace", name);
  }

  @Override
  public List<Entry> list(String directory) {
    throw createRefusal("list", directory);
  }

  @Override
  public void delete(String name) {
    throw createRefusal("delete", name);
  }

  private static UnsupportedOperationException createRefusal(String operation, String name) {
    return new UnsupportedOperationException(
        "cannot " + operation + " " + name + ": the parts of frames can only be read");
  }
}
