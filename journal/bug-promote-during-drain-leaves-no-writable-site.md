# Promoting the old primary during a drain left no site writable

- **Found by:** an independent tester (a model).
- **Symptom:** Both sites refused writes until the switchover's timeout, and a needless forced term followed.
- **Cause:** The promotion replaced the request on which the drain depended, and nothing ended the drain.
- **Fix:** The commit of the request also cancels a drain or a tentative term.
- **Cost:** After a tentative term, the standby is reloaded, as after any such cancellation.
- **Test:** `ForcedPromotionTest.promotionOfTheDrainedSiteCancelsTheSwitchover`.
