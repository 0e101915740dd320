# One frequently written column failed a revert

- **Found by:** an independent tester (a model).
- **Symptom:** The job failed after ten attempts at one row.
- **Cause:** Deleting an older version depended on the newest value.
- **Fix:** Columns with a later write are left out of the condition.
- **Cost:** None.
- **Test:** `ConditionalWritesTest`.
- **The tester's script:** passes.
