package dev.tallow.rpc.link;

import dev.tallow.common.link.Lane;
import dev.tallow.common.link.SenderReport;

/**
 * A unit of the link protocol. An agent keeps one stream to each server, and each message of the
 * stream holds any number of frames. A message without frames shows that its sender is alive.
 */
sealed interface Frame {
  /** The first frame in each direction; {@code name} is the process's {@code node.name}. */
  record Hello(String name) implements Frame {}

  /**
   * Starts a request. Its header and then its payload follow in {@link Data} frames.
   *
   * @param key a checksum of the request if it can be resumed, else zero
   * @param resume whether the agent waits for an {@link Offset}
   */
  record Open(
      long callId, String method, int headerLength, int payloadLength, long key, boolean resume)
      implements Frame {}

  /** The next bytes of a request or of a response. */
  record Data(long callId, byte[] buffer, int offset, int length) implements Frame {}

  record Report(SenderReport report) implements Frame {}

  /** Acknowledges the oldest unacknowledged message. */
  record Ack() implements Frame {}

  /** The agent's cumulative credit in a lane. */
  record Grant(Lane lane, long grantedBytes) implements Frame {}

  /** How many bytes of a resumed request the server already has. */
  record Offset(long callId, int offset) implements Frame {}

  /** Ends a call. The preceding {@link Data} frames hold the response or an error message. */
  record End(long callId, Outcome outcome) implements Frame {}

  /** How a call ended. */
  enum Outcome {
    OK,
    REFUSED,
    FAILED
  }
}
