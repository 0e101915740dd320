# The guard is the only path of a promotion

Step 1b of [either site as primary](either-site-plan.md). [The internals](../docs/internals/standby.md#stale-tombstones) describe the result.

## Problem

A standby keeps the tombstones that the source has purged. `PromotionPurge` found exactly those by comparing each table with the repository, which took hours for terabytes.
`StaleTombstoneGuard` took constant time, but knew only their greatest timestamp, so it could not replace the purge:

| defect | example |
| --- | --- |
| It removes live tombstones. | The source purges a tombstone at 10, and then deletes another row at 10. The guard's major compaction drops both, and every other tombstone of the store. `PromotionCases.promotedCopyHasExactlyTheTombstonesOfTheSource` has this history. |
| Its bound on sequence ids rises when a region reopens. | A client's own backdated delete then counts as stale. |
| It skips stores with `KEEP_DELETED_CELLS`, FIFO or stripe compaction. | Their compactions drop no tombstone. Dropping by the bound would also delete the versions that `KEEP_DELETED_CELLS` keeps. |
| Only the failback knows the bound. | The branch's baseline has the stale tombstones, so they mask puts in a restored namespace, which has no guard. |

All four have one cause: a stored tombstone does not say whether the source has purged it.

## Options

| option | verdict |
| --- | --- |
| Always promote as `--keep-copy` does | A small change, which gives every promotion the four defects. |
| Promote at once, then compare with the repository, and refuse every masked write until that ends | Exact, but backdated writes fail for hours. The applier would write to a primary, and the repository may be damaged. |
| Compare in the background, while the copy is a standby | Enough for a switchover, which can wait before its drain. A forced promotion cannot, and each major compaction of the source repeats the scan. |
| The standby can evaluate `Purge.drops` itself | Chosen. |

## What the design missed

| problem | solution |
| --- | --- |
| A drained primary's own tombstones have no mark, and the other site purges them later. | Their stored sequence id is their position. A compaction can reset it, so one that keeps a tombstone moves the id into the value. |
| A branch is term 0, so its clients' ids overlap the source's. | The guard raises the region's ids to 2^43 before the first write. That also replaced the bound that rose at each reopening, and the probes by which fulls read it. |
| The capture hooks log a major compaction as a purge, with bounds in the local ids. | The guard selects all files itself. HBase treats that as a minor compaction, which keeps tombstones and is not logged, in FIFO and stripe stores too. |
| A baseline's cells have no commit time. | Zero, which every later purge covers. A table's purges are deleted with the table. |
| The applier invents version tombstones, and a column reset can show a lost one. | Both get the value that already meant "remove". |
| Tombstones of release 0.4.0 | The plan kept the comparison for them. Instead they are *undecided* up to the old bound: a put under one causes an ordinary, logged major compaction, which HBase may run at any time. The source's next purge of the store decides them. |

## Open

- A region reads all purges of its table, once, at its first backdated write under a tombstone.
