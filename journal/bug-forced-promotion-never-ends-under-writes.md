# A forced promotion followed a growing log for ever

- **Found by:** an independent tester (a model).
- **Symptom:** With a standby that applied no faster than the primary wrote, `promote` of a tenant that had switched over never ended.
- **Cause:** It had no `Drain`, so nothing fenced the primary or fixed the end of the log to apply.
- **Fix:** It has one; see [the fence](bug-failed-switchover-disables-promotion-fence.md).
- **Cost:** None of its own.
- **Test:** `ForcedPromotionTest.remotePrimaryWhoseStandbyLagsIsFencedAtTheDeadline`.
