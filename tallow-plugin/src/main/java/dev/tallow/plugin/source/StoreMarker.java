package dev.tallow.plugin.source;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A WAL marker: a store opened with the limits {@code after} and has no cell outside {@code
 * fileNames}. An agent reads those files, and logs the cells that {@code before} had hidden.
 */
public record StoreMarker(FamilyLimits before, FamilyLimits after, Set<String> fileNames) {
  private static final byte[] QUALIFIER = Bytes.toBytes("TALLOW::STORE");

  /** Returns empty for any other cell of the WAL's marker family. */
  public static Optional<StoreMarker> tryParse(Cell cell) throws IOException {
    return CellUtil.matchingQualifier(cell, QUALIFIER)
        ? Optional.of(RecordCodec.decode(CellUtil.cloneValue(cell), StoreMarker::read))
        : Optional.empty();
  }

  /** Returns the name of the HFile behind a store file, which may be a reference or a link. */
  public static String resolveFileName(String name) {
    String target =
        StoreFileInfo.isReference(name) ? name.substring(0, name.lastIndexOf('.')) : name;
    return HFileLink.isHFileLink(target) ? HFileLink.getReferencedHFileName(target) : target;
  }

  static StoreMarker read(DataInputStream input) throws IOException {
    return new StoreMarker(
        FamilyLimits.parse(input.readUTF()),
        FamilyLimits.parse(input.readUTF()),
        RecordCodec.readStrings(input));
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(before.format());
    output.writeUTF(after.format());
    RecordCodec.writeStrings(output, fileNames);
  }

  void appendTo(HRegion region) throws IOException {
    WalMarkers.appendMarker(region, QUALIFIER, RecordCodec.encode(this::write));
  }
}
