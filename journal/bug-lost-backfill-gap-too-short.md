# A lost backfill was reported as a shorter gap than it caused

- **Found by:** an independent tester (a model).
- **Symptom:** After the cap evicted a required backfill, `cap_breach` reported 16 s, but 62 s were unrestorable. Every gap of a timeline also ended before the tenant was restorable again.
- **Cause:** Both reported the lost segment's range. A net segment without its proof blocks every later cut of its chain, and the log after any gap needs a full.
- **Fix:** `NetSegments.reportLoss` reports up to the next restorable cut, and again when the proof fails or a full completes. A timeline's gap ends at the next restorable cut.
- **Cost:** Such a gap is announced again under its id when it grows. A timeline's `to` is null until the next full.
- **Test:** `NetSegmentsTest.lostBackfillReportsEveryCutThatItMakesUnrestorable` and `TimelineViewTest`.
- **The tester's script:** not run again.
