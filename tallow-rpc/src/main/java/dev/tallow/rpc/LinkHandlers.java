package dev.tallow.rpc;

import java.io.IOException;

/** A server's table of link requests. */
public interface LinkHandlers {
  <Q, R> void register(RpcMethod<Q, R> method, Handler<Q, R> handler);

  /** Serves one request type, on many threads at once. */
  @FunctionalInterface
  interface Handler<Q, R> {
    R handle(Q request, byte[] payload) throws IOException;
  }
}
