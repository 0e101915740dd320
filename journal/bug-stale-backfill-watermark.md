# A new owner declared intact backfill lost

- **Found by:** an independent tester (a model).
- **Symptom:** An agent died while backfill was pending. Three of 12 tenants got a permanent `capture_loss` gap over the outage.
- **Cause:** The new owner computed the backfill's watermark from a cached queue that predated the backfill, advanced by the current shared watermark.
- **Fix:** `BackfillSender.sendWatermarks` refreshes the queue. `FactAdvancedLog.refresh` uses the fact that it read before the log, so a pause between the two reads cannot pair a newer fact with an older log.
- **Cost:** Two listings a minute for each tenant with pending backfill.
- **Test:** `BacklogDividerTest.newOwnerWithAStaleQueueKeepsTheWatermarkBeforePendingBackfill`.
- **The tester's script:** passes (one run; the case is intermittent).
