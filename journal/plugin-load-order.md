# Writes during a bulk load

## Problem

HBase gives a load the sequence id of its opening flush, and the log that of its closing marker. A write in
between with a loaded key invalidated the table. A version delete in between skipped its rewrite, which could have
replaced a loaded cell, so the source later dropped a version that copies kept ([finding 4](audit-final.md#findings)).

The kind is wider than the finding. Such a delete can also uncover a loaded version, or delete one and so keep an
older one visible. Neither is in the store when the delete reads its column. In the reproduction, the source
lost the visible version of all four rows.

## Options

None was measured; they differ in what they can do.

| option | result |
| --- | --- |
| Rewrite unless the staged files have the key | Misses the two wider cases, and reads moving files in the write path. |
| Rewrite after the commit | The load's own flush or compaction can come first, and a crash loses the list. |
| Delay such writes for the whole load | They hold the lock that the load's flush needs, and a load can copy files for minutes. |
| Refuse them with `RegionTooBusyException` | No deadlock, but consecutive loads could use up a client's retries. |
| Give the load the id of a later flush, and delay such writes from there to the marker | Chosen. No write that matters lies between the two positions, so every delete rewrites as usual. |

A needless flush is cheap and a needless re-baseline is not. So the load now compares time ranges, and the
16 MiB set of written keys is gone.

## Worst case

One run of a program that is not in the repository, on a shared machine at a load of 100 to 200. Four writers put and
deleted random versions of 300 rows while two loaders loaded the same rows, so nearly every write conflicted. After
every six loads and a major compaction, a restore and the standby equalled the source, with no re-baseline. The former
code was not timed.

| family | loads | writes | write latency: median, p99, maximum |
| --- | --- | --- | --- |
| `VERSIONS=2` | 48 | 4,648 | 10, 309 and 552 ms |
| the same with `NEW_VERSION_BEHAVIOR`; loads overwrite nothing | 48 | 3,611 | 28, 532 and 1,098 ms |

## NEW_VERSION_BEHAVIOR

A load was carried only above the store's newest timestamp, so a second load of the same period re-baselined. In
`NewVersionBehaviorTracker`, a put that follows every tombstone is counted only with the visible versions. It
affects the count at an earlier tombstone only as the duplicate of a stored put. The load is now compared with
the store as it was before the commit, and only an overwrite in a row with a tombstone invalidates.

Found by reading, not reproduced: a load without a sequence id precedes every tombstone, so even a new
timestamp counts at them. It was carried, and is now checked too.

Enabling the attribute on a family without files uses the markers of raised limits, because only the reopening
region knows that its memstore was empty. Disabling it is left: the standby never purges such a family's
tombstones on the source's schedule, and they would begin to mask later puts.

## Split files and failed hooks

`createStoreFileInfoForHFile` takes `NAME.top` for a reference. The hook then ended before it held the file. The
hold is now a step of its own, and a missing loaded file invalidates its table, at capture and at sealing.

## Left as it is

| case | why |
| --- | --- |
| Loads with version tombstones | As in [tables-raised-limits.md](tables-raised-limits.md#bulk-loads). The uncovered versions would also need rewrites that are atomic with the commit. |
| DDL on a full spool | Opening regions need the generation that the master cannot write. A gap of only that table was rejected too: the late record delays every later operation of its tenant, also those of other tables. |
