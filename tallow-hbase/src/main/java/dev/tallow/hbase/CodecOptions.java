package dev.tallow.hbase;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.regionserver.StoreUtils;

/**
 * The attributes that a reader needs and an HFile lacks: a ZSTD dictionary's path, other options of
 * codecs, and the key store and names of master keys. A key provider's class is never taken from a
 * table.
 */
public final class CodecOptions {
  public static final String DICTIONARY_KEY = "hbase.io.compress.zstd.dictionary";

  private static final Pattern KEYS =
      Pattern.compile(
          "hbase\\.(io\\.compress\\..*|crypto\\.(master\\..*|keyprovider\\.parameters))");

  private CodecOptions() {}

  /**
   * Returns the configuration that reads the files of {@code family}; {@code site} is unchanged.
   */
  public static Configuration applyOptions(
      Configuration site, TableDescriptor table, ColumnFamilyDescriptor family) {
    Map<String, String> options = new HashMap<>();
    for (Map.Entry<String, String> entry :
        StoreUtils.createStoreConfiguration(new Configuration(false), table, family)) {
      if (KEYS.matcher(entry.getKey()).matches()) {
        options.put(entry.getKey(), entry.getValue());
      }
    }
    if (options.isEmpty()) {
      return site;
    }
    Configuration store = new Configuration(site);
    options.forEach(store::set);
    return store;
  }
}
