package dev.tallow.plugin.source;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a RegionServer's WAL file. A stream's files are ordered by {@code number}.
 *
 * @param stream the name without its number; multiwal gives a server several
 */
public record WalFileName(String server, String stream, long number)
    implements Comparable<WalFileName> {
  private static final Pattern FORMAT =
      Pattern.compile("((.+?%2C\\d+%2C\\d+)(?:\\..+)?)\\.(\\d{1,18})");

  /** Returns empty for other files, such as the WALs of hbase:meta and of the master. */
  public static Optional<WalFileName> tryParse(String name) {
    Matcher matcher = FORMAT.matcher(name);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String server = URLDecoder.decode(matcher.group(2), StandardCharsets.UTF_8);
    return Optional.of(new WalFileName(server, matcher.group(1), Long.parseLong(matcher.group(3))));
  }

  public static WalFileName parse(String name) {
    return tryParse(name)
        .orElseThrow(() -> new IllegalArgumentException("'" + name + "' is not a WAL file name"));
  }

  /** Describes a WAL by its server and creation time, and any other file by {@code name}. */
  public static String describeFile(String name) {
    return tryParse(name)
        .map(
            file ->
                "the WAL that %s began at %s"
                    .formatted(file.server, Instant.ofEpochMilli(file.number)))
        .orElse(name);
  }

  @Override
  public int compareTo(WalFileName other) {
    int order = stream.compareTo(other.stream);
    return order != 0 ? order : Long.compare(number, other.number);
  }

  @Override
  public String toString() {
    return stream + "." + number;
  }
}
