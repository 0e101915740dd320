package dev.tallow.rpc;

import dev.tallow.common.store.DocumentFormat;

/**
 * A request type of the link protocol. Requests and responses are records.
 *
 * @param responseVersion the format version of responses. An agent cannot read a later one than its
 *     own, so a method that must work during a rolling upgrade keeps that of its last change.
 */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, int responseVersion) {
  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, requestType, responseType, DocumentFormat.VERSION);
  }
}
