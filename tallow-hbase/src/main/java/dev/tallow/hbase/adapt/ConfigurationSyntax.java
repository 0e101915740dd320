package dev.tallow.hbase.adapt;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CompoundConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileBlockIndex;
import org.apache.hadoop.hbase.regionserver.StoreUtils;

/** Parses an attribute that overrides a key of hbase-site.xml, as a region would. */
final class ConfigurationSyntax {
  static final Pattern CLASS_NAME = Pattern.compile("(?:[a-z_]\\w*+\\.)++[A-Z][\\w$]*+");

  private static final Properties TYPES_BY_KEY = loadTypes();

  private ConfigurationSyntax() {}

  /** Also true if {@code key} is not known to be parsed. */
  static boolean isValidValue(String key, String value) {
    Configuration store = new CompoundConfiguration().addStringMap(Map.of(key, value));
    try {
      StoreUtils.getChecksumType(store);
      HFile.getFormatVersion(store);
      // The writer of a flush requires these minimums, and its failure aborts the RegionServer.
      return matchesType(store, key)
          && HFileBlockIndex.getMaxChunkSize(store) > 0
          && HFileBlockIndex.getMinIndexNumEntries(store) > 1
          && StoreUtils.getBytesPerChecksum(store) >= HConstants.HFILEBLOCK_HEADER_SIZE;
    } catch (RuntimeException e) {
      // HBase throws no subclass for an unknown checksum algorithm.
      return false;
    }
  }

  private static boolean matchesType(Configuration store, String key) {
    List<String> type = Splitter.on(' ').splitToList(TYPES_BY_KEY.getProperty(key, ""));
    List<String> arguments = type.subList(1, type.size());
    String value = store.get(key);
    return switch (type.get(0)) {
      case "int" -> isInRange(store.getInt(key, 0), arguments);
      case "long" -> isInRange((double) store.getLong(key, 0), arguments);
      case "double" -> isInRange(store.getDouble(key, 0), arguments);
      case "pattern" -> value.matches(arguments.get(0));
      case "class" -> mayImplement(value, findClass(arguments.get(0)).orElseThrow());
      default -> true;
    };
  }

  private static boolean isInRange(double value, List<String> bounds) {
    return (bounds.isEmpty() || value >= Double.parseDouble(bounds.get(0)))
        && (bounds.size() < 2 || value <= Double.parseDouble(bounds.get(1)));
  }

  /** Also true for a class that this process lacks, which the site may have. */
  private static boolean mayImplement(String className, Class<?> supertype) {
    return CLASS_NAME.matcher(className).matches()
        && findClass(className)
            .map(
                type ->
                    supertype.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers()))
            .orElse(true);
  }

  /** Loads a class of this process, and runs none of its code. */
  static Optional<Class<?>> findClass(String className) {
    try {
      return Optional.of(
          Class.forName(className, false, ConfigurationSyntax.class.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError e) {
      return Optional.empty();
    }
  }

  private static Properties loadTypes() {
    Properties types = new Properties();
    for (String name : List.of("numeric-keys.properties", "symbolic-keys.properties")) {
      try (InputStream input =
          Resources.getResource(ConfigurationSyntax.class, name).openStream()) {
        types.load(input);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return types;
  }
}
