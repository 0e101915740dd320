# A revert's counts omitted an interrupted batch

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** After a crash or a cancellation, the job reported fewer changes than it had made.
- **Cause:** Counts were committed after the batch, and only for a running job. The next attempt found those rows unchanged.
- **Fix:** A write's tag holds its counts, which the next attempt reads from the log. A job that is cancelled during a batch commits that batch's counts. Samples and `raw_bytes` can still omit an interrupted batch.
- **Cost:** None beyond the [tag](bug-revert-counts-own-writes-as-conflicts.md).
- **Test:** `RevertRunnerTest.countsInclude*`.
