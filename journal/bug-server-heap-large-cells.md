# A standby backlog of large cells exhausted the server's heap

- **Found by:** an independent tester (a model).
- **Symptom:** Eight standbys with cells of 10 MB crashed the server on every start.
- **Cause:** A merge counted a block as 4 MiB at most, and no limit spans the standby's threads.
- **Fix, of the first cause only:** `TableLog` counts each block at its size; see [compaction](bug-compaction-heap-after-outage.md). Each thread still has its own budget of 64 MiB, so more tenants at once may still exhaust the heap (by calculation).
- **Cost:** More merging on disk for such cells.
- **Test:** `SegmentMergerTest`, with cells of 8 MiB.
- **The tester's script:** passes (one run).
