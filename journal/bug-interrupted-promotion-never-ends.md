# An interrupted promotion left coprocessors active for the applier

- **Found by:** an independent tester (a model).
- **Symptom:** Log that arrived after a crash during a promotion failed for ever in an index coprocessor.
- **Cause:** The promotion had resumed the tables' attributes, and nothing suspended them again.
- **Fix:** Each new epoch suspends the attributes and quotas of the existing tables.
- **Cost:** One descriptor read per table and epoch.
- **Test:** `StaleTableIT.logAfterAnInterruptedPromotionMeetsSuspendedAttributes`.
- **The tester's script:** passes.
