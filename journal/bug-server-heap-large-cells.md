# A standby backlog of large cells exhausted the server's heap

- **Found by:** an independent tester (a model).
- **Symptom:** Eight standbys with cells of 10 MB crashed the server on every start.
- **Cause:** A merge counted a block as 4 MiB at most, and no limit spanned the standby's threads.
- **Fix:** `TableLog` counts each block at its size; see [compaction](bug-compaction-heap-after-outage.md). The ranges of all steps and loads share half of the heap. A step's range reserves three times its open blocks, unless that is under 16 MiB, and a load's range reserves 96 MiB.
- **Cost:** More merging on disk for such cells. With 2 GiB, four or five ranges of a large backlog are applied at once. Row repairs, and rows larger than a block, are not in the estimate.
- **Test:** `SegmentMergerTest`, with cells of 8 MiB, and `StepHeapTest`.
- **The tester's script:** passed with the first part of the fix, and was not rerun with the shared budget.
