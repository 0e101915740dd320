package dev.tallow.source.spool;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.util.List;

/** Where the parts of a segment are stored until its commit. */
public interface PartStore {
  /** Stores a part durably; returns false if the part's segment can no longer be committed. */
  boolean storePart(RunFormat.Encoded part) throws IOException;

  /** Deletes stored parts that will not be appended. */
  void deleteParts(List<ObjectRef> parts) throws IOException;
}
