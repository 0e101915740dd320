package dev.tallow.rpc.link;

import java.io.IOException;
import java.util.List;

/** An agent's connection to a server. The server acknowledges its messages in order. */
interface FrameChannel {
  /** What a connection carries. */
  enum Role {
    /** Reports, grants, and small requests and responses. */
    CONTROL,
    /** Slices of requests, and large responses. */
    DATA
  }

  /** Receives a connection's events, never during a call to the connection. */
  interface Listener {
    /** An exception fails the connection. */
    void onFrame(Frame frame) throws IOException;

    /** Precedes the frames of each message, also of one without frames. */
    void onMessageStart();

    /** Not called after {@link #close}. */
    void onFailure(String cause);
  }

  /** Opens the connections of one session, without blocking. */
  @FunctionalInterface
  interface Factory {
    FrameChannel openChannel(Role role, Listener listener);
  }

  /** Sends without blocking, and returns the message's size with its framing. */
  int sendMessage(List<Frame> frames);

  void close();
}
