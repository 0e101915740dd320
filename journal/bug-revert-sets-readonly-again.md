# A revert made a writable table `READONLY`

- **Found by:** an independent tester (a model).
- **Symptom:** The tenant's puts failed after a reverted truncation.
- **Cause:** The flag was set whenever the schema of `--from` had it.
- **Fix:** The change that clears the flag also marks the table, and only a marked table gets it back.
- **Cost:** None.
- **Test:** `LaterChangeCases.checkTableThatBecameWritable`.
- **The tester's script:** passes.
