# An alter during a compaction made the chain lose an unmasked put

- **Found by:** a developer (a model), with [the fuzzer](bug-fuzzer-masked-cells-differ.md) on a running cluster, as a `chain_mismatch`.
- **Symptom:** A restore of the withdrawn chain lacked one put and two tombstones that the next full had.
- **Cause:** A compaction was selected, the put was written under one of its tombstones, `VERSIONS` changed, and then the compaction committed. Replay resolves the cells before a change of rules by themselves, and dropped the put, which was still masked.
- **Fix:** That stage passes on the masked cells that a later purge unmasks.
- **Cost:** None measured. Stored logs replay correctly without a new full.
- **Test:** `TenantImageTest.compactionThatCommitsAfterAChangeOfRulesUnmasksAnEarlierPut`, which failed without the fix.
