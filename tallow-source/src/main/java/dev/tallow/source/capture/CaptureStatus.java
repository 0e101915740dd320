package dev.tallow.source.capture;

/**
 * The state of capture for the whole source cluster; every agent reports the same.
 *
 * @param walBytes raw WAL captured since the first start
 * @param batchBytes the size of the committed batches
 * @param resolvedTime of the tenants that no server delays
 * @param backlogged whether durable WAL remains to be read
 */
public record CaptureStatus(
    long walBytes, long batchBytes, long resolvedTime, boolean backlogged) {}
