# A region move after a flush with cell TTLs took 60 s and gave the table a gap

- **Found by:** an independent tester (a model). It came with [the logging of dropped versions](bug-restore-uncovers-dropped-version.md).
- **Symptom:** 600,000 rows were written, written again with a TTL, and flushed. A move then took 61 s, and the table needed a new baseline.
- **Cause:** Nothing bounded the column resets that could be pending, and each of a close's two hooks waited 30 s for them. The close also waited for a running compaction that had dropped one such version, which could then commit too late for its resets.
- **Fix:** A region's unlogged resets are limited to 16,384 columns and about 64 MiB. Beyond that, a flush or compaction keeps the version, as the log and the copies do, and a later compaction drops the next ones. A close waits for as long as the resets advance. A running compaction that has dropped such a version is cancelled instead of committed.
- **Cost:** The source's answers can now differ from stock HBase's. A kept version is visible again once the newer cell expires, also after a major compaction. Stock HBase shows it only if no flush or compaction has had both in its input. Resuming the resets at the next opening would avoid that. It was not tried: a cut can be wrong if the newer cell expires before its reset, and that interval would have no bound.
- **Test:** `DroppedVersionsTest.versionsBeyondThePendingLimitStayUntilALaterCompaction` and `closeCancelsARunningCompactionThatDropsSuchVersions`, which fail without the fix. On a cluster, the tester's move took 3 s, without a gap.
