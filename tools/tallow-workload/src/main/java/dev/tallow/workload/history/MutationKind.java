package dev.tallow.workload.history;

/** The kinds of request that {@link HistoryWorkload} sends, with their relative frequencies. */
public enum MutationKind {
  PUT(30),
  SAME_TIMESTAMP_PUT(6),
  /** A put with a timestamp in the past, which an earlier delete may mask. */
  BACKDATED_PUT(3),
  DELETE_ROW(2),
  DELETE_FAMILY(2),
  DELETE_FAMILY_VERSION(2),
  DELETE_COLUMN(3),
  DELETE_VERSION(3),
  DELETE_LATEST_VERSION(3),
  INCREMENT(6),
  APPEND(5),
  CHECK_AND_PUT(5),
  CHECK_AND_DELETE(2),
  ROW_MUTATIONS(5),
  /** An increment of a row that all writers share. */
  CONTENDED_INCREMENT(6),
  /** A put, always with the same timestamp, to a row that all writers share. */
  CONTENDED_PUT(6);

  private final int weight;

  MutationKind(int weight) {
    this.weight = weight;
  }

  int getWeight() {
    return weight;
  }
}
