# A false mismatch for an expired tombstone

## Problem

The [final audit](audit-final.md) had one `chain_mismatch` 13 s after a TTL was raised to 25 s. The raise was the
first suspect, and is not needed. In the reported key range, the record has three puts that had been flushed, were
then deleted, and expired 1.4 to 3.3 s before the event.

The snapshot's flush drops a tombstone that has expired by then. The put stays in its older file, and the snapshot
is read with TTLs as of `logFrom`, so the full has it. Rows that expire in the window were exempt only if the chain's
puts changed, and the chain never had this one. No restore shows it, because it has expired at the full's cut.

## Options

| option | verdict |
| --- | --- |
| Read snapshots with TTLs as of the cut | Changes what agents and servers of different releases digest. |
| Exempt rows whose tombstones expire in the window | Also hides a real difference in such a row. |
| Apply the cut's TTLs to both sides before comparing puts | Chosen. It costs two passes over a chunk whose digests differed. |
