package dev.tallow.rpc.api;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.Cell;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bytes as the API writes them: printable ASCII, with other bytes and the backslash as {@code
 * \xNN}.
 */
public final class RowKeys {
  private static final Pattern TEXT =
      Pattern.compile("(?:[\\x20-\\x5b\\x5d-\\x7e]++|\\\\x\\p{XDigit}{2})*+");
  private static final Pattern ESCAPE = Pattern.compile("\\\\x(..)");
  private static final Pattern ESCAPED_BYTE = Pattern.compile("[^\\x20-\\x5b\\x5d-\\x7e]");

  private RowKeys() {}

  /** Returns an empty array for null. */
  public static byte[] parseRow(@Nullable String text) {
    if (text == null) {
      return Cell.EMPTY;
    }
    if (!TEXT.matcher(text).matches()) {
      throw new ConfigException(
          "row key '"
              + text
              + "' must be printable ASCII, with other bytes and the backslash written as in \\x5C");
    }
    return ESCAPE
        .matcher(text)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(
                    Character.toString(HexFormat.fromHexDigits(escape.group(1)))))
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  static String formatBytes(byte[] bytes) {
    return ESCAPED_BYTE
        .matcher(new String(bytes, StandardCharsets.ISO_8859_1))
        .replaceAll(match -> "\\\\x%02X".formatted(match.group().codePointAt(0)));
  }
}
