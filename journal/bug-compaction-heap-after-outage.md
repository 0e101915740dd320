# Compacting a backfill exhausted the heap

- **Found by:** an independent tester (a model).
- **Symptom:** The server exited with `OutOfMemoryError` on every start.
- **Cause:** One segment had a run for each division of the backlog. `SegmentMerger` opened a block of each, and always took two segments. The restore's merge counted a block as 4 MiB at most.
- **Fix:** Every segment merge goes through `TableLog`, which first merges the excess runs on disk. It now counts a block of one large cell at its size, also after a merge. `TableLog` moved to the common module, because the catalog and the agent need it. Leaving such a segment uncompacted was rejected: the selection reads no index, so it would choose the same group forever.
- **Cost:** Temporary disk space in `java.io.tmpdir` for such a segment, on agents too.
- **Test:** `SegmentMergerTest`.
- **The tester's script:** passes.
