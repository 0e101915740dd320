# A clone's extra cells are omitted where its files are read

## Problem

A standby's files have overwritten versions, deleted puts and stale tombstones. Release 0.5.0 hid them from a clone's users in three hooks, each for one kind of request and by the store's present state.
Independent testers (models) found three paths around those hooks: [a bulk load](bug-bulk-load-uncovers-overwritten-values.md), [an alter](bug-alter-uncovers-deleted-and-overwritten-cells.md) and [a conditional write](bug-conditional-write-reads-overwritten-value.md).

## Options

Only the last was built; the others were rejected by reading HBase's source.

| option | verdict |
| --- | --- |
| More hooks | Leaves the next path open. |
| A delete tracker that counts inherited puts | Raw scans have no tracker, and a time range skips the files with the newer versions. |
| Compact before publishing | Exact for readers without the plugin too, but rewrites the table like a restore from the repository. |
| One inherited file's scanner returns the merged cells of all | Reads each cell once. But every file's Bloom filter and time range would be wrong, and a reader of only some files would lose rows. |
| Each file's scanner returns a subset of its own cells, and consults the other inherited files | Chosen. HBase's shortcuts stay valid, and so does its code for reversed scans. |

## What the design missed

| problem | solution |
| --- | --- |
| A minor compaction of some inherited files would drop a stale tombstone and leave its put in another. | The selection is extended to all of them. |
| After an alter that sets a TTL, HBase deletes an expired file without a compaction. A later raise uncovered the cells that it had hidden. | An inherited file reports no greatest timestamp. FIFO compaction therefore never deletes one. |
| A get would skip to the end of a file whose cells were all overwritten. HBase's fake keys cannot stop it: a wildcard scan would seek to the key at which it already is. | After 32 cells the scanner stops at a discard marker without a scope, which all readers ignore. |
| `createFirstOnRowCol(cell)` has no family, so the first version sought backwards and never ended. | A key with the family. |
| The first differential test wrote puts below purged tombstones before its cut. The applier then compacted its copies, and they had no overwritten value left to compare. | Only deletes follow the purge. |
| The attributes would reach a later standby through the log, and hide its live versions. | Every descriptor that is made from a backup lacks them. |

## Cost

A store with k inherited files opens k scanners for each one that a read uses, until its first compaction. Its reads then take [two to six times the CPU](promoted-extra-cells.md). Backdated puts and version deletes no longer wait for a compaction.

## Promoted copies have the same faults

[The reader was tried there](promoted-extra-cells.md), and was too slow for a primary.
