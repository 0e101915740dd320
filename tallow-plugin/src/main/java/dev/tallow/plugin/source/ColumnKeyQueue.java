package dev.tallow.plugin.source;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hbase.thirdparty.com.google.common.io.FileBackedOutputStream;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of column keys that spills to a temporary file. No add may follow a removal. */
final class ColumnKeyQueue implements Closeable {
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private final FileBackedOutputStream buffer = new FileBackedOutputStream(MAX_BUFFER_BYTES);
  private final DataOutputStream output = new DataOutputStream(new BufferedOutputStream(buffer));
  private @Nullable DataInputStream input;
  private long keyCount;

  void addKey(KeyValue column) throws IOException {
    output.writeInt(column.getKeyLength());
    output.write(column.getKey());
    keyCount++;
  }

  boolean isEmpty() {
    return keyCount == 0;
  }

  Cell removeKey() throws IOException {
    if (input == null) {
      output.flush();
      input = new DataInputStream(new BufferedInputStream(buffer.asByteSource().openStream()));
    }
    keyCount--;
    return new KeyValue.KeyOnlyKeyValue(input.readNBytes(input.readInt()));
  }

  @Override
  public void close() throws IOException {
    try {
      if (input != null) {
        input.close();
      }
    } finally {
      buffer.reset();
    }
  }
}
