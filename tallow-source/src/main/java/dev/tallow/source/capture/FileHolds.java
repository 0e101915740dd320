package dev.tallow.source.capture;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The store files that the plugin keeps from deletion until a WAL marker's cells are sealed. */
public interface FileHolds {
  Set<String> listHeldFiles() throws IOException;

  /** Returns empty if the file is not held. */
  Optional<String> findTenant(String fileName) throws IOException;

  /** Lists the files of a {@link Slice.Marker#bulkLoad}. */
  List<String> listReferencedFiles(String reference);

  void releaseFile(String fileName) throws IOException;
}
