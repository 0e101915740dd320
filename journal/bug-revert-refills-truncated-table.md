# A running revert refilled a truncated table

- **Found by:** an independent tester (a model).
- **Symptom:** The job completed with 4,000 old rows in the emptied table.
- **Cause:** Later DDL was looked for every 20 s, and not after the last batch.
- **Fix:** The log is checked before and after each write, as for [deletes](bug-revert-misses-compacted-delete.md). The plugin [refuses a write that follows a truncation](bug-revert-write-follows-truncation.md), and the job fails.
- **Cost:** As there.
- **Test:** `LaterChangeCases.checkChangesDuringTheJob`.
- **The tester's script:** passes.
