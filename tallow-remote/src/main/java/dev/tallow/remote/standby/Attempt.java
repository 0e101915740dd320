package dev.tallow.remote.standby;

/** What an earlier attempt at the same log may have done to a key range. */
public enum Attempt {
  /** There was none. */
  FIRST,
  /** It may have written any of the cells. */
  REPLAY,
  /** It may also have removed tombstones, with the puts under them. */
  REPLAY_AFTER_REPAIR
}
