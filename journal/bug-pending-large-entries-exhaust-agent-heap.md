# Several unsealed large WAL entries exhausted a restarted agent's heap

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** An agent with 600 MB was killed while four tenants each had an unsealed put of 900,000 cells. It ran out of memory at every later start.
- **Cause.** Only capture's first read asked for admission. A replay decoded one such entry for each stream at once. Each of 16 sealing threads read a whole slice, decompressed a whole frame and decoded a whole row.
- **Fix.** A replay takes the leases of `LargeEntryBudget`, and its results count until the spill ends. Sealing reserves a large slice, a large frame and a wide row from three `HeapBudget`s of an eighth of the heap, by the heap that each takes.
- **Rejected.** One budget for sealing: a frame's raw size is known only once its slice is read, so a thread would wait while it holds a part of the same budget. An unlimited wait for space in the replay: it runs on the threads that capture needs to free that space, so it fails and is repeated instead.
- **Cost.** Large entries are replayed one at a time. Slices of up to 16 MiB, frames of up to 8 MiB and rows of under 8,192 cells take no lock.
- **Not covered.** The budgets are separate, and each admits one item above its size. An entry near the limit of three quarters of the heap can thus be captured while another one is sealed. Slices that a spill copies from memory or from their holder are not charged.
- **Tests.** `BatchReplayTest` and `SealingHeapTest`, which test the reservations and not the heap.
