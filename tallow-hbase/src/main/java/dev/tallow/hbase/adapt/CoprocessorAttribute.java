package dev.tallow.hbase.adapt;

import com.google.common.base.Splitter;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A table's coprocessor, whose {@code value} has the form {@code JAR|CLASS|PRIORITY|PROPERTIES}.
 */
record CoprocessorAttribute(String value) {
  static final String KEY_PREFIX = "coprocessor$";
  static final Pattern KEY = Pattern.compile("\\s*(?i:coprocessor)\\$\\d+\\s*");

  /** Returns the jar's path; empty for a class on HBase's class path. */
  Optional<String> findJarPath() {
    return Optional.of(getField(0)).filter(path -> !path.isEmpty());
  }

  /** Adds this under {@code preferredKey} or a free key, unless the table has the same class. */
  void addTo(Map<String, String> table, String preferredKey) {
    for (Map.Entry<String, String> entry : table.entrySet()) {
      if (KEY.matcher(entry.getKey()).matches()
          && new CoprocessorAttribute(entry.getValue()).getField(1).equals(getField(1))) {
        return;
      }
    }
    String key = preferredKey;
    for (int number = table.size(); table.containsKey(key); number++) {
      key = KEY_PREFIX + number;
    }
    table.put(key, value);
  }

  private String getField(int index) {
    return Splitter.on('|').trimResults().splitToStream(value).skip(index).findFirst().orElse("");
  }
}
