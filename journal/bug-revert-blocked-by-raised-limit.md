# A raised limit blocked a revert

- **Found by:** an independent tester (a model).
- **Symptom:** Every column was a conflict.
- **Cause:** The old cells that a raised limit logs again counted as later writes.
- **Fix:** Cells of that store with the commit time of its `UncoverCells` are left out of the later log.
- **Cost:** None.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
