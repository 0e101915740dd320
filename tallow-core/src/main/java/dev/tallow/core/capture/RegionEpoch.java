package dev.tallow.core.capture;

import dev.tallow.core.model.KeyRange;

/**
 * One opening of a region. Among epochs of one table with overlapping ranges, the one with the
 * smaller {@code (regionId, openSequenceId)} committed all its entries first.
 *
 * <p>Creating, truncating or dropping a table is an epoch of its own over {@link KeyRange#ALL},
 * whose region id lies above the regions it removes and below the regions it creates.
 */
public record RegionEpoch(String encodedName, long regionId, long openSequenceId, KeyRange range) {}
