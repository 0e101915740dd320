# A failback brought back removed quotas

- **Found by:** an independent tester (a model).
- **Symptom:** The source kept a throttle and a space limit that the promoted copy no longer had.
- **Cause:** The replacement only added quotas.
- **Fix:** It removes the source's quotas first.
- **Cost:** None.
- **Test:** `SourceReplacerIT.quotaThatTheCopyLacksIsRemoved`.
- **The tester's script:** passes.
