# An old tombstone made a revert empty a column

- **Found by:** an independent tester (a model).
- **Symptom:** Under `NEW_VERSION_BEHAVIOR`, 50 overwritten rows were deleted.
- **Cause:** A stored tombstone with a timestamp after the range counted as a later delete.
- **Fix:** The log decides. A stored tombstone counts only if its timestamp lies between the log's end and the present.
- **Cost:** None.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
