# A reported sync point went back over the tenant's idle time

- **Found by** an independent tester (a model), with a tenant on hold.
- **Symptom.** After an incremental, the sync point was 41 s earlier than before, until the release.
- **Cause.** The sync point is the watermark, extended over the idle log that follows it. A fold merged that idle range into one segment with the frames around it. A tail also forgot it after three later idle ranges.
- **Fix.** A fold ends a segment at the idle range that follows the standby's watermark. A tail keeps the idle ranges from the time of the last step, beside the newest ones. Storing the extended time instead would need a new field, because the applier recognizes an interrupted step by the unchanged watermark.
- **Cost.** One more segment for a fold that meets such a range, and up to four more summaries in a tail.
- **Not covered.** A fold keeps only the first such range, so a lagging standby that applies a frame during the fold can pass a later one and then lose it.
- **Test.** `CompletedStepTest.syncPointOfAStoppedStandbyStaysAtTheEndOfItsIdleRange`.
