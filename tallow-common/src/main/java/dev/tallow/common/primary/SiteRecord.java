package dev.tallow.common.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of a {@link PrimaryRecord} that one site keeps, for each namespace. It tells the plugin
 * the role, and tells a server about terms that the repository has lost.
 *
 * <p>Its text is {@code 1:ROLE:TERM:PRIMARY:TENANT:SITE:TERM_ID:BOUNDARY:CAUSE:REVISION:PHASE:TAG}.
 * The plugin needs only the first five fields. The tag authenticates all others with a master key,
 * which the source does not have, so it can repeat or withhold a record, but not make one.
 */
public record SiteRecord(
    TenantId tenant,
    Site site,
    SiteRole role,
    Term term,
    long revision,
    PrimaryRecord.Phase phase) {

  private static final String VERSION = "1";
  private static final int FIELD_COUNT = 12;

  /** Parses the text without checking its tag; empty if it is malformed. */
  public static Optional<SiteRecord> tryParse(String text) {
    String[] fields = text.split(":", -1);
    if (fields.length != FIELD_COUNT || !fields[0].equals(VERSION)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new SiteRecord(
              TenantId.parse(fields[4]),
              Site.valueOf(fields[5]),
              SiteRole.valueOf(fields[1]),
              new Term(
                  Long.parseLong(fields[2]),
                  Long.parseLong(fields[6]),
                  Site.valueOf(fields[3]),
                  Long.parseLong(fields[7]),
                  Term.Cause.valueOf(fields[8])),
              Long.parseLong(fields[9]),
              PrimaryRecord.Phase.valueOf(fields[10])));
    } catch (IllegalArgumentException | RefusedException e) {
      return Optional.empty();
    }
  }

  /** Whether a holder of one of {@code keys} has made {@code text}. */
  public static boolean isAuthentic(String text, MasterKeys keys) {
    int tagOffset = text.lastIndexOf(':') + 1;
    return keys.isValidTag(text.substring(0, tagOffset), text.substring(tagOffset));
  }

  /** Returns the text. Two calls give different tags. */
  public String format(MasterKeys keys) throws IOException {
    String fields =
        Stream.of(
                VERSION,
                role.name(),
                term.number(),
                term.primary().name(),
                tenant,
                site.name(),
                term.id(),
                term.boundaryTime(),
                term.cause().name(),
                revision,
                phase.name())
            .map(field -> field + ":")
            .collect(Collectors.joining());
    return fields + keys.createTag(fields);
  }
}
