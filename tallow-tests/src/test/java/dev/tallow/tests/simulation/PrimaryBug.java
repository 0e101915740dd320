package dev.tallow.tests.simulation;

/** Each removes the rule of one hazard from the sites, which {@link PrimaryChecks} must detect. */
enum PrimaryBug {
  NONE,
  /** R1: a region continues its own sequence ids in a new term. */
  NO_SEQUENCE_ID_FLOOR,
  /** R2: idle ranges are accepted from any term. */
  IDLE_RANGE_WITHOUT_TERM,
  /** R3: the applier's writes are logged. */
  APPLIER_IS_CAPTURED,
  /** R4: a fence returns before the regions have closed. */
  FENCE_WITHOUT_CLOSE,
  /** R5: a site is activated whatever its clock. */
  CLOCK_IS_IGNORED,
  /** R6: a site takes any record. */
  UNCONDITIONAL_RECORD,
  /** R7: a site's record does not show that its data was rolled back. */
  RECORD_SURVIVES_ROLLBACK,
  /** R7: a request from before a rollback is accepted after it. */
  REQUEST_OUTLIVES_MASTER,
  /** R7: a rollback leaves the master's start time as it was. */
  ROLLBACK_KEEPS_MASTER,
  /** R7: a standby that is ahead of the repository is loaded again. */
  STANDBY_AHEAD_IS_RELOADED,
  /** R8 and R9: a record that the source has made passes as authentic. */
  SOURCE_HAS_MASTER_KEY,
  /** R10: a table with NEW_VERSION_BEHAVIOR continues its chain. */
  ORDERED_TABLE_IS_IGNORED,
  /** R11: a new primary keeps the tombstones that the previous one had purged. */
  STALE_TOMBSTONES_ARE_KEPT
}
