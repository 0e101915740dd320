# A failback after --keep-copy returned purged tombstones to the source

- **Found by:** an independent tester (a model), in 3 of 3 runs, while testing [the guard at the promoted copy](bug-keep-copy-keeps-purged-tombstones.md).
- **Symptom:** The source purged the tombstones of 100 rows. After `promote --keep-copy` and a failback, it acknowledged puts of those rows with their old timestamps, and showed none.
- **Cause:** `StaleTombstoneGuard` removes such a tombstone only when a write at the remote site meets it. The copy's fulls kept the others, and neither a failback nor a restore has a guard.
- **Fix:** A cut asks each region for its guard's sequence id, and `StaleTombstoneFilter` omits the tombstones within both of the guard's bounds. A freeze keeps the guard, so the last full has the clients' own tombstones. No backup waits for a compaction.
- **Cost:** Like the guard's major compaction, the full also omits tombstones within the bounds that the source still had. Once a region has reopened, or in a disabled table, that includes a client's tombstone whose timestamp is within the bound. No scan changes.
- **Test:** `PromotionCases.cutOfAKeptCopyHasNoPurgedTombstone`, which was an expected failure, and `cutOfAFrozenKeptCopyHasTheTombstonesThatMaskItsWrites`.
- **On a running cluster:** The source shows all 100 puts after the failback.
