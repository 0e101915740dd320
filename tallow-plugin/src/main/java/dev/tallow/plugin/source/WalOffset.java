package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** A byte offset in a WAL file. */
public record WalOffset(WalFileName file, long offset) implements Comparable<WalOffset> {
  @Override
  public int compareTo(WalOffset other) {
    int order = file.compareTo(other.file);
    return order != 0 ? order : Long.compare(offset, other.offset);
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(file.toString());
    output.writeLong(offset);
  }

  static WalOffset read(DataInputStream input) throws IOException {
    return new WalOffset(WalFileName.parse(input.readUTF()), input.readLong());
  }
}
