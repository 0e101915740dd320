package dev.tallow.hbase.adapt;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CompoundConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileBlockIndex;
import org.apache.hadoop.hbase.regionserver.StoreUtils;

/** Parses an attribute that overrides a key of hbase-site.xml, as a region would. */
final class ConfigurationSyntax {
  private static final Properties TYPES_BY_KEY = loadTypes();

  private ConfigurationSyntax() {}

  /** Also true if {@code key} is not known to be parsed. */
  static boolean isValidValue(String key, String value) {
    Configuration store = new CompoundConfiguration().addStringMap(Map.of(key, value));
    try {
      switch (TYPES_BY_KEY.getProperty(key, "")) {
        case "int" -> store.getInt(key, 0);
        case "long" -> store.getLong(key, 0);
        case "double" -> store.getDouble(key, 0);
        default -> StoreUtils.getChecksumType(store);
      }
      HFile.getFormatVersion(store);
      // The writer of a flush requires these minimums, and its failure aborts the RegionServer.
      return HFileBlockIndex.getMaxChunkSize(store) > 0
          && HFileBlockIndex.getMinIndexNumEntries(store) > 1
          && StoreUtils.getBytesPerChecksum(store) >= HConstants.HFILEBLOCK_HEADER_SIZE;
    } catch (RuntimeException e) {
      // HBase throws no subclass for an unknown checksum algorithm.
      return false;
    }
  }

  private static Properties loadTypes() {
    Properties types = new Properties();
    try (InputStream input =
        Resources.getResource(ConfigurationSyntax.class, "numeric-keys.properties").openStream()) {
      types.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return types;
  }
}
