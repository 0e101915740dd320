# Backfill that an older repository lacked was reported as a loss of capture

- **Found by** a developer (a model), in [seeds 1470 and 1810](faults-seed-205.md#store-swaps-in-the-simulation) of the store-swap simulation.
- **Symptom.** An older repository lacked a backfill part and no later log. The gap had the cause `capture_loss` instead of `repository_loss`.
- **Cause.** The source forgot a part once it was confirmed, so neither site could tell which store had gone back.
- **Fix.** A tenant's queue keeps the checksums of its last 16 confirmed parts, and the backfill's watermark carries them. A catalog that awaits one of them has gone back.
- **Cost.** Up to 144 bytes in each queue's checkpoint and watermark.
- **Test.** `BackfillReceiverTest.repositoryThatAwaitsAConfirmedPartHasLostIt` and `BacklogDividerTest.watermarkNamesThePartsThatTheRemoteSiteHasConfirmed`.
