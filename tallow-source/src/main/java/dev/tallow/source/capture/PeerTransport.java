package dev.tallow.source.capture;

import java.io.IOException;

/** Carries requests to the {@link BatchExchange} of other agents. Thread-safe. */
public interface PeerTransport {
  /** Returns the address at which the other agents reach this one. */
  String getAddress();

  /** Returns the result of {@link BatchExchange#serveRequest}, or fails within a few seconds. */
  byte[] call(String address, byte[] request) throws IOException;

  /** As {@link #call}, for a reply that the peer may delay by a second. It fails no other call. */
  default byte[] poll(String address, byte[] request) throws IOException {
    return call(address, request);
  }
}
