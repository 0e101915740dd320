package dev.tallow.hbase.wal;

import java.util.List;
import org.apache.hadoop.hbase.TableName;

/**
 * The files of one bulk load into one region, or of one store as it opens.
 *
 * @param sequenceId the id of the load's WAL marker. It exceeds the cutoff of every snapshot that
 *     lacks the files, which the id in their names does not.
 * @param files each as {@code FAMILY/NAME}
 */
record BulkLoadReference(
    TableName table, String encodedRegion, long sequenceId, List<String> files) {
  private static final String VERSION = "1";

  static BulkLoadReference parse(String text) {
    // None of the names may contain a control character.
    List<String> fields = List.of(text.split("\t", -1));
    if (fields.size() < 4 || !fields.get(0).equals(VERSION)) {
      throw new IllegalArgumentException("'" + text + "' is not a bulk load reference");
    }
    return new BulkLoadReference(
        TableName.valueOf(fields.get(1)),
        fields.get(2),
        Long.parseLong(fields.get(3)),
        fields.stream().skip(4).filter(file -> !file.isEmpty()).toList());
  }

  String format() {
    return String.join(
        "\t",
        VERSION,
        table.getNameAsString(),
        encodedRegion,
        Long.toString(sequenceId),
        String.join("\t", files));
  }

  List<String> listFileNames() {
    return files.stream().map(file -> file.substring(file.indexOf('/') + 1)).toList();
  }
}
