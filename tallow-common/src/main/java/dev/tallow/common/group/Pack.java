package dev.tallow.common.group;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object with frames. See {@link PackBuilder} for its layout.
 *
 * @param number for a shared pack, at least the {@link GroupState#sequence} at its commit;
 *     otherwise the id of its tail
 * @param nonce distinguishes the attempts to store a pack with this {@code number}
 * @param indexLength of each of the index's two copies
 */
public record Pack(Kind kind, long number, long nonce, int indexOffset, int indexLength) {
  /** Precedes a pack's name in that of its second copy. */
  static final String COPY_PREFIX = "copy-";

  /** Whose frames a pack holds. */
  public enum Kind {
    /** One frame of each tail of a group commit. */
    SHARED("shared"),
    /** All frames of one tail that cannot be folded. */
    RELOCATED("relocated");

    private final String prefix;
    private final Pattern namePattern;

    Kind(String prefix) {
      this.prefix = prefix;
      this.namePattern =
          Pattern.compile("(?:" + COPY_PREFIX + ")?" + prefix + "-(\\d{1,18})-\\p{XDigit}+");
    }

    /**
     * Returns the {@link Pack#number} in {@code name}, if that names a pack of this kind or its
     * copy.
     */
    OptionalLong parseNumber(String name) {
      Matcher matcher = namePattern.matcher(name);
      return matcher.matches()
          ? OptionalLong.of(Long.parseLong(matcher.group(1)))
          : OptionalLong.empty();
    }
  }

  /** Returns the names of the pack and of its copy, within its log's directory. */
  List<String> listNames() {
    return List.of(formatName(), COPY_PREFIX + formatName());
  }

  /** Returns the name within its log's directory. */
  String formatName() {
    return kind.prefix + "-" + number + "-" + Long.toHexString(nonce);
  }
}
