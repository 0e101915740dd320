package dev.tallow.workload.history;

/** A request's record. Times are the client's, in epoch milliseconds. */
record Request(String description, long beginTime, long endTime, Outcome outcome) {
  long getAcknowledgedTime() {
    return outcome == Outcome.ACKNOWLEDGED ? endTime : Long.MAX_VALUE;
  }

  @Override
  public String toString() {
    return description + " [" + beginTime + ", " + endTime + "] " + outcome;
  }
}
