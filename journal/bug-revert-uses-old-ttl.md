# A revert emptied columns after their TTL was raised

- **Found by:** an independent tester (a model).
- **Symptom:** Overwritten rows were deleted, and deleted ones stayed absent.
- **Cause:** The TTL of `--from` was applied to the current time.
- **Fix:** The versions are those that were visible at `--from`. The family's current TTL and version limits then filter them.
- **Cost:** None.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
