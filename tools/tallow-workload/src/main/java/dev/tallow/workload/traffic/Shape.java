package dev.tallow.workload.traffic;

import java.util.List;

/** The kind of data in a table. All shapes are synthetic. */
public enum Shape {
  /** Ten fields of 100 random printable characters, overwritten with Zipf-distributed keys. */
  YCSB,
  /** Web events as JSON, from Zipf-distributed users. */
  JSON,
  /** Generated commit and package records as JSON, each written once. */
  RECORDS,
  /** Ten-point metric batches, and counters written as the puts that HBase logs for increments. */
  SERIES,
  /** 4 to 32 kB of random bytes. */
  BLOB;

  /** The shapes of the equal mix by which link efficiency is measured. */
  public static final List<Shape> MIX = List.of(YCSB, JSON, SERIES, BLOB);
}
