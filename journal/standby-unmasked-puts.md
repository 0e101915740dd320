# Puts that a purge unmasks, and other listed differences

## Problem

A major compaction drops a tombstone and leaves a masked put that it did not read, which becomes visible.
The standby had applied that put in an earlier step and never looked at it again. Restores missed it too if a
version delete's reset, which lists only visible puts, lay in between.

## Options

| option | result |
| --- | --- |
| Keep the tombstones at the source if such a put exists | It can arrive after the compaction has passed its row. |
| Store the masked puts at the standby | Doubles their writes, and a baseline does not know them. |
| Read the region's log above the purge's sequence id | Chosen. No state. That log is what the region took since its last flush, and a compaction mostly follows one. |

The search goes back until it meets a cell that the purge covers. For an idle region that would open every part
of the tenant's log, so the marker now has the age of the store's oldest unflushed write. Puts that a later delete
masks are excluded from the log alone, and only rows that the standby hides open the image. The cost was not measured.

## A flush that counts a masked put

A read for every backdated excess version had been rejected, because it has no bound. Keeping them all would let
one future timestamp in an old file stop a counter's store from shrinking. The flush now reads for at most 1 s and
keeps the rest, so the result is always right and usually equals stock HBase's.

## A snapshot inside the compaction

A full had only canonical cells. If its snapshot fell between a masked put and the compaction's commit, the source
showed that put from then on, and restores lacked it until the next full. A covered tombstone was lost likewise, and
restores then showed a later put that it masks.

| option | result |
| --- | --- |
| Take the snapshot again | The purge can follow the full's completion by hours. |
| Keep every masked cell | Changes the digest of every row with a delete. |
| Keep those whose sequence id exceeds that of every tombstone above them | Chosen. No purge can uncover any other. Only backdated writes qualify, and their rows cross the link whole. |

Such a cell is stored with its sequence id and commit time 1. Release 0.1.0 resolves a full's cells with the log, so
it reads them correctly and the format is unchanged. The standby also searches the full if its search of the log
ends at a gap or at the log's start, unless that full has expired.

The first implementation never reset its tombstones between columns. Its property test had one column and passed;
a review and `RestoreDifferentialIT` both found it before it reached the main branch.

## Left as it is

| case | why |
| --- | --- |
| A cell's own TTL ends, and uncovers a version that one side has dropped | Keeping those versions makes every overwritten value return at the source. A gap for each flush that drops one would leave a tenant with mixed TTLs no restorable time at all. |
| Under `NEW_VERSION_BEHAVIOR`, a standby column lacks a version between two writes | The source never showed that state. It lasts one request and ends before the sync point or a promotion advances. HBase gives one mutation one sequence id, and the result needs two. Rewriting the column first, unchanged, works only for `VERSIONS` above 2; hiding the state needs a lock on every read. |
| Under `NEW_VERSION_BEHAVIOR`, a copy's time-range scan shows a version beyond the limit | HBase counts distinct sequence ids, and loaded versions share one. Deleting it needs a read for every put. |
