package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.OptionalLong;

/** A counter that one process owns, stored as the name of a marker. See {@link SpoolContinuity}. */
final class WriteCounter {
  static final String DIRECTORY = "counters";

  private final RecordDirectory records;
  private final String directory;

  WriteCounter(RecordDirectory records, String process) {
    this.records = records;
    this.directory = DIRECTORY + "/" + process + "/";
  }

  OptionalLong findValue() throws IOException {
    return records.listNames(directory, RecordDirectory.NUMBER_NAME).stream()
        .mapToLong(Long::parseLong)
        .max();
  }

  /** Returns false if the stored value is neither {@code expected} nor {@code value}. */
  boolean compareAndSet(long expected, long value) throws IOException {
    return records.renameMarker(directory + expected, directory + value);
  }

  void setValue(long value) throws IOException {
    records.createMarker(directory + value);
    for (String name : records.listNames(directory, RecordDirectory.NUMBER_NAME)) {
      if (Long.parseLong(name) != value) {
        records.delete(directory + name);
      }
    }
  }

  void delete() throws IOException {
    records.delete(directory);
  }
}
