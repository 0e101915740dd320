package dev.tallow.rpc;

/** A request type of the link protocol. Requests and responses are records. */
public record RpcMethod<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
