package dev.tallow.rpc.link;

import dev.tallow.common.store.Checksums;

/**
 * A request in its wire form.
 *
 * @param header the encoded request record
 */
public record Request(String method, byte[] header, byte[] payload) {
  int getLength() {
    return header.length + payload.length;
  }

  /** Returns a checksum of the whole request that is never zero. */
  long computeKey() {
    return (Checksums.compute(payload) + 31 * Checksums.compute(header) + method.hashCode()) | 1;
  }
}
