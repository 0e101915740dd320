package dev.tallow.plugin.standby;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The progress of a requested pass over all blocks of a region, as the argument or the reply of a
 * {@link StoreFileScrubber} probe. The caller keeps it, so the pass survives the region's move.
 *
 * @param byteCount in an argument, the bytes to read; in a reply, the bytes that remain
 * @param offset the start of the next block in {@code file}
 * @param file the next file in the order of paths; empty for the first
 */
public record ReadPosition(long byteCount, long offset, String file) {
  private static final Pattern TEXT = Pattern.compile("read:(\\d{1,18}) (\\d{1,18}) (.*)");

  public static Optional<ReadPosition> tryParse(String text) {
    Matcher matcher = TEXT.matcher(text);
    return matcher.matches()
        ? Optional.of(
            new ReadPosition(
                Long.parseLong(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                matcher.group(3)))
        : Optional.empty();
  }

  public String format() {
    return "read:" + byteCount + " " + offset + " " + file;
  }
}
