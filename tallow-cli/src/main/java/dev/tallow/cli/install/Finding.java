package dev.tallow.cli.install;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The outcome of one test of an installation. A failed one's message gives the next step. */
public record Finding(String site, String name, Result result, String message) {
  /** Only {@link #FAILED} fails the command. */
  public enum Result {
    OK,
    WARNING,
    FAILED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
