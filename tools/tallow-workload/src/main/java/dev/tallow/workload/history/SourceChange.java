package dev.tallow.workload.history;

/** How a cell of the source appeared or vanished without a write. */
public enum SourceChange {
  /** A put that arrived under a tombstone appeared, because a major compaction purged that. */
  UNMASKED_PUT,
  /** A version vanished, because a flush or compaction counted a newer one that was deleted. */
  DROPPED_VERSION,
  /** An excess version appeared in place of a dropped one. */
  UNCOVERED_VERSION,
  /** A version became an excess version, because a newer one appeared. */
  DISPLACED_VERSION,
  /** No flush or compaction can cause the change. Every check of the table then fails. */
  UNEXPLAINED
}
