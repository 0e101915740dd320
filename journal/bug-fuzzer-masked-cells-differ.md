# Copies differed from the source around tombstones

- **Found by:** an independent tester (a model), on 99bec6d6, with random sequential requests and no fault. `data/masked-cells.tar.xz` has the fuzzer, excerpts and three traces.
- **Symptom:** (A) Standbys and restores showed a bulk-loaded put that an earlier tombstone masks at the source: four tenants. (B) A standby lacked a put after a tombstone, a major compaction, a put at the tombstone's timestamp and a version delete: two tenants. Two tenants also had a `chain_mismatch`.
- **Causes:** [A](bug-full-replays-purged-load.md) and [B](bug-reset-before-purge-commit.md) were derived from the excerpts and the code, and then reproduced with blocked hooks.
  The clusters of the original runs were gone, so their records were not read. In B's excerpt a full follows, which explains why only the standby differed.
  Each cause leaves a chain that differs from the next snapshot; that they caused the two `chain_mismatch` events is an inference.
- **Related:** The same reading found [reused sequence ids](bug-crash-reuses-load-sequence-id.md) and [a dropped excess version](bug-flush-drops-masked-version.md).
- **Rerun:** After those fixes, 12 threads made about 380 comparisons in 12 minutes, on new seeds with more compactions and loads. A and B did not recur.
  The run found [a lost put](bug-alter-during-compaction-loses-put.md), as a `chain_mismatch`, and [a wrong value](bug-full-misorders-split-loads.md).
  One standby lacked two `NEW_VERSION_BEHAVIOR` puts that the source had also dropped, without a write, when it was read again.
