# Reverting a time range in place

## Problem

After 500 of 5,000 rows were deleted and 100 added, restoring beside the table and copying the cells back gave 4,600 rows: the
tombstones mask the copied puts. The whole table also crossed the link twice.

## How to write

| option | verdict |
| --- | --- |
| Replace the table, as a failback does | Exact timestamps, but needs downtime and a new baseline. |
| Bulk-load the differences | Fast, but cannot depend on what a row holds at that moment. |
| Write at the current time | Hides a client's write that has an earlier timestamp and commits later. A column tombstone does the same. |
| Conditional writes at the lowest visible timestamp, and deletes of exact versions | Chosen. A concurrent put or delete wins in either order. |

HBase's condition cannot see a tombstone, and cannot say that several columns of an empty row are all missing. Low timestamps make
both harmless, so the plugin needs no change.

## What is read

The first plan compared restores of both ends of the range. The second restore is not needed: a value at the source is either in
the first restore, or in the range's log, or a later write. The source alone is not enough to find later writes, though. A second delete of a deleted
column leaves nothing after a major compaction, so the later log is read too.

Deleting a version shows the excess versions below it that no flush has dropped yet. A raw scan of keys therefore finds every stored
version of the range, and all are deleted at once.

The log has increments as puts of their results, so they cannot be subtracted. Every column with a later write is a conflict.

## Where it runs

A server writes to the source directly, as for a restore to the source. An agent would be nearer to HBase, but would need
a new way to read any backup over the link. A batch of 1,000 rows takes about five round trips.
