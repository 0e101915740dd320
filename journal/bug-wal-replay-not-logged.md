# HBase's WAL replay brought back cells that backups lacked

Found by an independent tester (a model). After a family was dropped and added again, or a snapshot was restored, a crash of master and RegionServer made the source show the removed cells. Backups did not, and had no gap.

**Cause.** HBase replays every edit above the greatest sequence id of a store's files, which that DDL lowers. The plugin had no replay hook.

**Fix.** The table is invalidated when HBase is about to apply an edit that was flushed before the region last opened or closed, or that is older than the region's directory. The plugin does not suppress the edit, because the same replay recovers a store file that was lost.

**Cost.** A table full after such a replay. Not detected: edits from the last 30 s before a region was truncated or cloned under its former name, unless older edits are replayed with them.

**Test.** `UnloggedChangeIT.replayOfADroppedFamilyIsALossOfItsTable`. The original reproduction passes on a cluster.
