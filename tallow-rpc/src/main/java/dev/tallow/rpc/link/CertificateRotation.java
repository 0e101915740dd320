package dev.tallow.rpc.link;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The three steps that replace one host's certificates by the set in directory {@code next} while
 * every process keeps running. Each step must be done on every host before the next starts on any.
 */
public interface CertificateRotation {
  /** Step 1: trusts the new set besides the current one. */
  void trustAuthorities(Path next) throws IOException;

  /** Step 2: replaces each certificate whose private key this host has. */
  void replaceIdentities(Path next) throws IOException;

  /** Step 3: trusts only the new set. */
  void retainAuthorities(Path next) throws IOException;
}
