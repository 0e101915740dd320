# A requested full did not start again after a switchover

- **Found by:** an independent tester (a model).
- **Symptom:** The full failed with "it starts again", and no other began.
- **Cause:** A new term aborted it, and only scheduled fulls and baselines are repeated.
- **Fix:** The same commit adds a full with the same options.
- **Cost:** `backup start --wait` still reports the first id as failed.
- **Test:** `ForcedPromotionTest.requestedFullStartsAgainAfterASwitchover`.
