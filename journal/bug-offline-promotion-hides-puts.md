# After an offline promotion, a purged tombstone hid new puts

- **Found by:** an independent tester (a model). The second case was found by reading the code.
- **Symptom:** The primary had purged a tombstone whose timestamp was ahead of the clock. After an offline promotion, a put to that row was acknowledged and invisible. After `promote --keep-copy` of a fenced standby, any purged tombstone did that.
- **Cause:** Only the catalog bounds the stale tombstones' timestamps. The offline promotion took the present time instead. A fence deletes the copy's state in the catalog, and the promotion took that for "none" and deleted the recorded purges.
- **Fix:** Both pass no bound. Each region's guard lowers the namespace's bound to the greatest timestamp of its own files, so ordinary puts still read nothing.
- **Rejected:** storing the bound with the applier's mark. An interrupted step has written tombstones that its mark does not cover.
- **Cost:** Without the catalog's bound, a region that stores a timestamp ahead of the clock, or a discard marker, reads the row's tombstones for each put.
- **Test:** `RoleCases.offlinePromotionShowsAPutBelowAStaleTombstoneAheadOfTheClock`, `PromotionCases.fencedCopyShowsAPutBelowAPurgedTombstone`.
