package dev.tallow.hbase;

import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Checks a name before Tallow creates it. HBase does not check the length, and its master retries
 * without limit to create a directory that HDFS refuses.
 */
public final class NameLimits {
  /** HDFS's limit of a path component. */
  public static final int MAX_NAME_BYTES = 255;

  private NameLimits() {}

  /**
   * @throws IllegalArgumentException if HBase cannot store {@code namespace}
   */
  public static void checkNamespace(String namespace) {
    TableName.isLegalNamespaceName(Bytes.toBytes(namespace));
    checkLength("namespace", namespace);
  }

  /**
   * @throws IllegalArgumentException if HBase cannot store the table
   */
  public static TableName createTableName(String namespace, String qualifier) {
    checkNamespace(namespace);
    checkLength("table", qualifier);
    return TableName.valueOf(namespace, qualifier);
  }

  private static void checkLength(String kind, String name) {
    int byteCount = Bytes.toBytes(name).length;
    if (byteCount > MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "the %s name has %d bytes, and HDFS allows at most %d"
              .formatted(kind, byteCount, MAX_NAME_BYTES));
    }
  }
}
