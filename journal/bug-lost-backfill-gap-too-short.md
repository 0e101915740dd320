# A lost backfill is reported as a shorter gap than it causes

**Open.** Found by an independent tester (a model). After the cap evicted a required backfill, `cap_breach` reported 16 s, but 62 s were unrestorable. The restorable windows were right.

**Cause.** `BackfillReceiver.recordLoss` and `TimelineView.listLostRanges` report the net segment's range. Without its proof, the segment also blocks every later cut of its chain.

**Test.** `NetSegmentsTest.lostBackfillReportsEveryCutThatItMakesUnrestorable` is expected to fail.
