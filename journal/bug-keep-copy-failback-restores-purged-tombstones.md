# A failback after --keep-copy returns purged tombstones to the source (open)

- **Found by:** an independent tester (a model), in 3 of 3 runs, while testing [the guard at the promoted copy](bug-keep-copy-keeps-purged-tombstones.md).
- **Symptom:** The source purged the tombstones of 100 rows. After `promote --keep-copy` and a failback, it acknowledged puts of those rows with their old timestamps, and showed none.
- **Cause:** `StaleTombstoneGuard` removes such a tombstone only when a write at the remote site meets it. The copy's fulls keep the others, and neither a failback nor a restore has a guard.
- **Fix:** Not attempted. The copy's stores could be compacted after the promotion, and a failback's last full could wait for that.
- **Test:** `StaleTableIT.cutOfAKeptCopyHasNoPurgedTombstone`, which is expected to fail.
