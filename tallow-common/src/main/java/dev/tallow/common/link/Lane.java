package dev.tallow.common.link;

/** The two kinds of scheduled traffic. Each has its own queue and its own credit. */
public enum Lane {
  LOG,
  FULL
}
