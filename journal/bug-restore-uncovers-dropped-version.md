# A restore showed a version that a flush had dropped below an expiring one

- **Found by:** a developer (a model), on a cluster; it was a documented limit.
- **Symptom:** With `VERSIONS=1`, a put with its own TTL replaced a value, and the table was flushed. After the expiry the source's column was empty, and a restore had the old value. If the old value was in an earlier file, the source showed it again, and a restore from a full in between lacked it.
- **Cause:** The log did not say what a flush or compaction drops, and fulls and the standby kept no excess version.
- **Fix:** An excess version is *outliving* if fewer than `VERSIONS` newer ones last as long. Fulls keep it as a marked cell, and the standby keeps it through loads, repairs, flushes and compactions. When the source drops one, `DroppedVersions` logs a column reset after the commit. A record in the spool covers that interval, so a crash in it is a gap of the table. A revert does not count such a reset as a write.
- **Rejected:** Keeping all those versions at the source would bring back values that stock HBase discards. Deleting them would leave tombstones that mask a tenant's later puts.
- **Cost:** Nothing for a column whose TTLs are equal or absent. Otherwise its remaining versions are logged again, which blocks the region's writes for about 20 ms at a time, and its row crosses the link in each full until the drop. A version delete reads all stored versions of a column with TTLs. A displacing cell that expires between a commit and its reset gives cuts in that interval the earlier answer.
- **Test:** `DroppedVersionsTest` and `ColumnPlannerTest.resetAfterAFlushIsNeitherARevertedNorALaterWrite`, which fail without the fix. On a cluster, with 150,000 dropped versions, the source, a restore and the standby were equal after the expiry.
- **Not covered:** [the drops that no reset covers](bug-expiry-uncovers-unlogged-version.md).
