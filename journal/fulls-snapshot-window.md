# DDL and breaks while a full runs

## Problem

A snapshot and the log must join exactly, although tables are created, truncated, dropped, altered and
bulk-loaded meanwhile. Restarting the snapshot on each of these is exact, but a tenant whose DDL is
more frequent than a snapshot window would never get a full.

## Decisions

- **No restart for DDL.** After a create, a truncate or an added family, the log holds the whole new
  content. A restore ignores the snapshot and its cutoffs for it, so it does not matter on which side
  of the operation the snapshot fell. A listing misses a table in mid-truncate; the server finds
  operations on tables that nothing creates, and asks for their snapshots.
- **Bulk loads.** A loaded file's id can equal a flushed file's, so it cannot tell whether the load is
  in the snapshot. Cutoffs ignore loaded files, and the logged cells carry the marker's id. A load in
  the window may be applied twice, which is harmless, and is never skipped wrongly.
- **Half files.** HBase adds one to the id of a top half. Cutoffs use the id in the file's metadata,
  and a half is read as the whole file clipped to a key range.
- **A break after the cut does not abort the full.** Aborting starts the re-baseline sooner, but a
  tenant that breaks more often than its snapshots can be read would never have a restorable point.
- **Admission.** A fixed number of running fulls lets a few 28-hour fulls block every small tenant.
  A full is admitted when less than `full.admission-size` is ahead of it in shortest-first order.

## Found on the way

- The cell order had `DELETE_FAMILY_VERSION` before `DELETE_COLUMN`; HBase has the reverse. They meet
  for an empty qualifier, where an HFile's cells would have been out of order.
- The first snapshot pause ended for each agent one pause after its own last snapshot, so the agents'
  windows did not coincide. It now ends with the cycle.
- A snapshot TTL of -1 does not override the cluster's default, so snapshots get one year.

## Reading the files

One thread read a split table (51 MB of values, 16 ranges, 1,000 MOB cells) from HDFS on a busy
32-core machine, alternating the two scanners. After a warm-up pair, positional reads took 2.19, 1.45
and 1.69 s, and streaming reads 1.34, 1.33 and 1.33 s. Ranges use streaming reads; MOB values, which
are looked up one by one, keep positional reads.
