# A clock that was ahead hid the new primary's writes

- **Found by:** an independent tester (a model).
- **Symptom:** With a source RegionServer 25 s ahead, an update after a switchover or a promotion kept the old value, and a deleted row stayed.
- **Cause:** A switchover compared the new primary's clocks with a commit time, which follows the master's clock, but cells have their RegionServer's. A promotion compared no clock.
- **Fix:** The applier keeps the greatest timestamp that leads its commit time by at most 31 s. Every change of primary waits until the new site's clock has passed that and the sync point. A promotion waits at most 60 s, and not with `--keep-copy`; otherwise it warns.
- **Rejected:** asking the old primary's servers for their clocks, which a lost site cannot answer; and a scan of the copy for a range of timestamps, which reads every file that also has a later one.
- **Incomplete:** see [the cells and promotions that it omitted](bug-clock-lead-bound-incomplete.md).
- **Cost:** Writes stop for the skew. A client that dates its cells up to 31 s ahead causes the same wait. Format 6.
- **Test:** `ForcedPromotionTest.standbyStaysReadOnlyUntilItsClockHasPassedTheOldTimestamps`, `DrainedPromotionTest.promotionWaitsAtMostAMinuteForTheSourcesClock`.
