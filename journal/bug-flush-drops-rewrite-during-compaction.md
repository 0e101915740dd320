# Copies showed a version that a flush and an overlapping compaction had each dropped

- **Found by:** an independent tester (a model), as six wrong rows of a fuzzer with cell TTLs. A rerun had five in 9,600 rows.
- **Symptom:** The newest version was deleted, a put with a TTL followed, and a flush overlapped a major compaction. After the expiry the source's column was empty, and the standby had the version below the deleted one.
- **Cause:** The delete rewrites the version that it uncovers. The flush dropped that rewrite, and its reset listed the original, which was in an earlier file. The compaction lacked the delete, and dropped the original as an ordinary excess version, without a reset.
- **Fix:** A flush or minor compaction keeps an excess version below a version tombstone and a put with a TTL, if a file outside its input has the same key.
- **Cost:** After such an overlap, the source has that version until the next compaction.
- **Test:** `DroppedVersionsTest.rewriteOfADeleteSurvivesAFlushDuringACompaction`, which fails without the fix. The fuzzer then had no wrong row with the same two seeds, in one run; its timing varies.
- **Not covered:** [a version without a rewrite](bug-expiry-uncovers-unlogged-version.md).
