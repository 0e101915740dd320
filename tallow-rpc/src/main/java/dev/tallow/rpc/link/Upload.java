package dev.tallow.rpc.link;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.store.CorruptObjectException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request that a server is receiving or handling. Thread-safe. */
final class Upload {
  private final Frame.Open open;
  private final CompletableFuture<byte[]> response = new CompletableFuture<>();
  private @Nullable Request request;
  private @Nullable AgentSession receiver;
  private final RangeSet<Integer> received = TreeRangeSet.create();

  Upload(Frame.Open open) {
    this.open = open;
    this.request =
        new Request(open.method(), new byte[open.headerLength()], new byte[open.payloadLength()]);
  }

  Frame.Open getOpen() {
    return open;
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

  /** Accepts data only from {@code session} from now on. */
  synchronized void assignTo(AgentSession session) {
    receiver = session;
  }

  /** Returns the position of the first missing byte. */
  synchronized int getContiguousBytes() {
    Range<Integer> prefix = received.rangeContaining(0);
    return prefix == null ? 0 : prefix.upperEndpoint();
  }

  /** Returns whether {@code session} was still receiving this upload. */
  synchronized boolean detachFrom(AgentSession session) {
    if (receiver != session || request == null) {
      return false;
    }
    receiver = null;
    return true;
  }

  /** Stores a slice, and returns the request once, when it is whole. */
  synchronized @Nullable Request storeSlice(AgentSession session, Frame.Slice slice)
      throws CorruptObjectException {
    Request partial = request;
    if (receiver != session || partial == null) {
      return null;
    }
    int position = slice.position();
    byte[] target = position < open.headerLength() ? partial.header() : partial.payload();
    int targetOffset = position < open.headerLength() ? position : position - open.headerLength();
    if (slice.length() > target.length - targetOffset) {
      throw new CorruptObjectException("request " + open.method(), "it exceeds its stated length");
    }
    System.arraycopy(slice.buffer(), slice.offset(), target, targetOffset, slice.length());
    received.add(Range.closedOpen(position, position + slice.length()));
    if (getContiguousBytes() < getLength()) {
      return null;
    }
    request = null;
    return partial;
  }
}
