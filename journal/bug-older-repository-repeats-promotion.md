# An older repository repeated a promotion after its failback

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** A repository from during a promotion promoted the live tenant again, at the old cut, and fenced its source.
- **Cause:** The applier detected the older repository, and kept its request for a promotion.
- **Fix:** A request is cancelled, with an event, if the standby's epoch exceeds the catalog's.
- **Cost:** A promotion that is still needed must be requested again, which a waiting `tallow standby promote` does.
- **Test:** `StandbyProtectionTest.pendingPromotionOfAnOlderRepositoryNeedsANewRequest`.
- **The tester's script:** passed, in one run.
