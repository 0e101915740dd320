# A revert refilled a column that a version delete had emptied

- **Found by:** an independent tester (a model).
- **Symptom:** Acknowledged deletes were lost, without a conflict.
- **Cause:** The tombstone had the timestamp of the range's put, so it masked no earlier version.
- **Fix:** An empty column with such a later tombstone stays empty, and counts as `later_write`. The log cannot tell whether the client gave the timestamp.
- **Cost:** None.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
