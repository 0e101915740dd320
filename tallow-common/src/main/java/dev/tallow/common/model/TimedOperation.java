package dev.tallow.common.model;

/** An operation at its commit time. It takes effect before cells with the same commit time. */
public record TimedOperation(long commitTime, Operation operation) {}
