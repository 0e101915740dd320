package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Set;

/**
 * Changes that the plugin could not keep for capture.
 *
 * @param id the released file's name for a cap breach; otherwise it starts with the server's name
 * @param tenants empty if every tenant that had a region on {@code server} is affected
 * @param fromTime a time at or before the first lost change
 * @param time when the loss was recorded
 */
public record LossRecord(
    String id,
    String server,
    Set<String> tenants,
    boolean capBreach,
    long fromTime,
    long time,
    String message) {

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(id);
    output.writeUTF(server);
    RecordCodec.writeStrings(output, tenants);
    output.writeBoolean(capBreach);
    output.writeLong(fromTime);
    output.writeLong(time);
    output.writeUTF(message);
  }

  static LossRecord read(DataInputStream input) throws IOException {
    return new LossRecord(
        input.readUTF(),
        input.readUTF(),
        RecordCodec.readStrings(input),
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        input.readUTF());
  }
}
