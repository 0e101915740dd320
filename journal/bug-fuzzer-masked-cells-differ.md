# Copies differ from the source around tombstones (open)

- **Found by:** an independent tester (a model), on 99bec6d6, with random sequential requests and no fault. Both runs showed it. Tenants with server-assigned timestamps never differed.
- **Symptom:** (A) Standbys and restores show a bulk-loaded put that an earlier tombstone masks at the source: four tenants. (B) A standby lacks a put after a tombstone, a major compaction, a put at the tombstone's timestamp and a version delete: two tenants. Two tenants also had a `chain_mismatch`.
- **Cause:** Unknown; minimal sequences of A and B passed. In A, a flush, a split or a third store file follows the load. A guess: the compaction reads the loaded file, but `PurgeRecorder.computePurgeLimit` returns an id below the load's marker.
- **Fix:** Not attempted.
- **Test:** None yet. `data/masked-cells.tar.xz` has the fuzzer, excerpts and three traces.
