package dev.tallow.common.model;

/**
 * An immutable stored object. The name is relative to a directory that its user knows, and is never
 * reused.
 *
 * @param size stored bytes
 * @param checksum XXH3-64 of the stored bytes
 * @param rawBytes sum of {@link Cell#rawSize()} over the object's cells
 */
public record ObjectRef(String name, long size, long checksum, long rawBytes) {}
