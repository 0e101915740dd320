# A region move after a flush with cell TTLs took 60 s and gave the table a gap

- **Found by:** an independent tester (a model). It came with [the logging of dropped versions](bug-restore-uncovers-dropped-version.md).
- **Symptom:** 600,000 rows were written, written again with a TTL, and flushed. A move then took 61 s, and the table needed a new baseline.
- **Cause:** Nothing bounded the column resets that could be pending, and each of a close's two hooks waited 30 s for them. The close also waited for a running compaction that had dropped one such version, which could then commit too late for its resets.
- **Fix:** A close waits once, for as long as the resets advance. A running compaction that has dropped such a version is cancelled instead of committed. A bound on the pending resets [changed the source's answers](bug-source-keeps-replaced-values.md), and faster resets replaced it.
- **Cost:** The cancelled compaction's work.
- **Test:** `DroppedVersionsTest.closeCancelsARunningCompactionThatDropsSuchVersions`, which fails without the fix, and the tester's move on a cluster.
