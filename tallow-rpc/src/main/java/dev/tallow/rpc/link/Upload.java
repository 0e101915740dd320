package dev.tallow.rpc.link;

import dev.tallow.common.store.CorruptObjectException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request that a server is receiving or handling. Thread-safe. */
final class Upload {
  private final Frame.Open open;
  private final CompletableFuture<byte[]> response = new CompletableFuture<>();
  private @Nullable Request request;
  private @Nullable AgentSession receiver;
  private int offset;

  Upload(Frame.Open open) {
    this.open = open;
    this.request =
        new Request(open.method(), new byte[open.headerLength()], new byte[open.payloadLength()]);
  }

  String getMethod() {
    return open.method();
  }

  long getKey() {
    return open.key();
  }

  int getLength() {
    return open.headerLength() + open.payloadLength();
  }

  CompletableFuture<byte[]> getResponse() {
    return response;
  }

  /** Accepts data only from {@code session} from now on, and returns the next offset. */
  synchronized int assignTo(AgentSession session) {
    receiver = session;
    return offset;
  }

  /** Returns whether {@code session} was still receiving this upload. */
  synchronized boolean detachFrom(AgentSession session) {
    if (receiver != session || request == null) {
      return false;
    }
    receiver = null;
    return true;
  }

  /** Appends a slice, and returns the request once, when it is whole. */
  synchronized @Nullable Request append(AgentSession session, byte[] buffer, int start, int length)
      throws CorruptObjectException {
    Request partial = request;
    if (receiver != session || partial == null) {
      return null;
    }
    byte[] target = offset < open.headerLength() ? partial.header() : partial.payload();
    int targetOffset = offset < open.headerLength() ? offset : offset - open.headerLength();
    if (length > target.length - targetOffset) {
      throw new CorruptObjectException("request " + open.method(), "it exceeds its stated length");
    }
    System.arraycopy(buffer, start, target, targetOffset, length);
    offset += length;
    if (offset < getLength()) {
      return null;
    }
    request = null;
    return partial;
  }
}
