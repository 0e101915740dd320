# A slow proof of net changes restarted forever

- **Found by:** an independent tester (a model).
- **Symptom:** If reading the index or one key range took ten minutes, the proof started again, and later cuts stayed unrestorable until the backfill.
- **Cause:** `NetSegmentProver` renewed its pin only between key ranges, and gave up once it had expired.
- **Fix:** After an expiry it pins again, and continues if the catalog still has the same plan. A compaction during that expiry still restarts it.
- **Cost:** None.
- **Test:** `NetSegmentsTest.proofWhoseStepsOutlastItsPinCompletes`.
- **The tester's script:** there is none.
