package dev.tallow.remote.catalog;

import dev.tallow.common.model.KeyRange;

/**
 * A stale table of the standby that is loaded in batches, between which the log is applied. Each
 * batch is read at the time that the log has reached, and the log is applied only to the rows
 * before it.
 *
 * @param destination the table that receives the rows: a staging table, or {@code name} itself
 * @param resumeTime the log is applied up to this time before the next batch
 */
public record PartialTable(String name, String destination, KeyRange loadedRows, long resumeTime) {}
