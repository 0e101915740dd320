package dev.tallow.workload.traffic;

/** The kinds of writes in generated traffic. */
public enum Mutations {
  /** Puts of new rows. */
  INSERTS,
  /** Puts of new rows and, in the shapes that have hot keys, overwrites. */
  PUTS,
  /** Also deletes, increments, three versions of each column, and some values of 1 MiB. */
  ALL;

  int getVersionCount() {
    return this == ALL ? 3 : 1;
  }
}
