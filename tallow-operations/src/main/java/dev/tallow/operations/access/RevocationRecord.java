package dev.tallow.operations.access;

import java.io.IOException;
import java.util.Set;

/**
 * The names of revoked tokens, in a location that a replacement of the token list leaves intact.
 */
public interface RevocationRecord {
  /** For a site whose only durable storage holds the token list. */
  RevocationRecord NONE =
      new RevocationRecord() {
        @Override
        public Set<String> listNames() {
          return Set.of();
        }

        @Override
        public void addName(String name) {}
      };

  Set<String> listNames() throws IOException;

  /** Durably adds {@code name}. Idempotent. */
  void addName(String name) throws IOException;
}
