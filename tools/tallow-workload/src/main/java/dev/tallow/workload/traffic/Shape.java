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
  BLOB,
  /** Messages of 1,000 random bytes, each deleted two batches later. */
  QUEUE,
  /** Zipf-distributed counters, written as the puts that HBase logs for increments. */
  COUNTER,
  /** Overwrites of 1,000 random bytes in Zipf-distributed rows. */
  HOT,
  /** Rows of 1,000 random bytes: half are new, and half overwrite a few rows. */
  MIXED,
  /** New rows of 1,000 random bytes. */
  APPEND;

  /** The shapes that differ in how well they encode. */
  public static final List<Shape> BY_ENCODING = List.of(YCSB, JSON, RECORDS, SERIES, BLOB);

  /** The shapes that differ in how much of a backlog is superseded. */
  public static final List<Shape> BY_NET_CHANGES = List.of(QUEUE, COUNTER, HOT, MIXED, APPEND);

  /** The shapes of the equal mix by which link efficiency is measured. */
  public static final List<Shape> MIX = List.of(YCSB, JSON, SERIES, BLOB);
}
