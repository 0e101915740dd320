package dev.tallow.common.full;

import java.util.List;

/**
 * The guess for one chunk.
 *
 * @param truncated whether the guess was too large to read
 * @param exact whether an unbroken chain produced it
 * @param gapTimes a time inside each of the newest gaps that the chain skipped
 */
public record Candidate(Rows rows, boolean truncated, boolean exact, List<Long> gapTimes) {}
