# A standby table of release 0.2.0 kept its row size limit

- **Found by:** an independent tester (a model).
- **Symptom:** Steps failed with `RowTooBigException`.
- **Cause:** Attributes were suspended only when a table was created or altered.
- **Fix:** Each new epoch suspends them in the existing tables.
- **Cost:** Such a table's regions reopen once after the upgrade.
- **Test:** `StaleTableIT.logAfterAnInterruptedPromotionMeetsSuspendedAttributes`.
- **The tester's script:** passes.
