# Reverting one wide row stopped the server

- **Found by:** an independent tester (a model).
- **Symptom:** A row of 1,500,000 small cells left the server in garbage collection.
- **Cause:** Rows and batches were limited by raw bytes only.
- **Fix:** A row has at most 200,000 cells, or it is [divided](bug-revert-fails-on-wide-row.md). A batch ends at 50,000 cells.
- **Cost:** Rows between that and 64 MiB no longer change in one write.
- **Test:** `RevertRunnerTest.rowOverTheLimitIsRevertedInSlices`.
- **The tester's script:** passed at first. On c9bff13f it has no verdict: the server kept answering and went from slice to slice, but had not finished the row after 7 minutes at a load near 150. The job's counts stay at 0 until the row ends. Much of the time went to hash collisions in `ColumnIndex`.
- **Open:** the counts are stored with the next row, and a repeated attempt begins its row again, so counts inside a row need a field of their own in the job. `RevertRunnerTest.rowOverTheLimitReportsItsFinishedSlices` is expected to fail.
