package dev.tallow.rpc.link;

import dev.tallow.common.link.Lane;
import dev.tallow.common.link.SenderReport;

/**
 * A unit of the link protocol. Each message of a connection holds any number of frames. A message
 * without frames shows that its sender is alive.
 */
sealed interface Frame {
  /** The first frame in each direction; {@code name} is the process's {@code node.name}. */
  record Hello(String name) implements Frame {}

  /**
   * Starts a request. Its bytes are its header and then its payload.
   *
   * @param key a checksum of the request if it can be resumed, else zero
   * @param resume whether the agent waits for an {@link Offset}
   */
  record Open(
      long callId, String method, int headerLength, int payloadLength, long key, boolean resume)
      implements Frame {}

  /**
   * Bytes of a request from {@code position}. Slices arrive in any order, on any connection of a
   * session and possibly twice, so each repeats the request's {@link Open}.
   */
  record Slice(Open open, int position, byte[] buffer, int offset, int length) implements Frame {}

  /** The next bytes of a response, or of a request of an agent older than format 3. */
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
