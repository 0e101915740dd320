package dev.tallow.rpc.api;

/** A response that is not JSON. */
public record Content(String type, String text) {}
