# Raising a limit of a disabled table withdrew a chain

- **Found by:** an independent tester (a model).
- **Symptom:** `VERSIONS` of a disabled table was raised, and a full before the table was enabled reported `chain_mismatch`.
- **Cause:** Uncovered versions are logged when a region opens, but the snapshot had them at once.
- **Fix:** A disabled table is compared under the lowest limits that it has had since it was disabled (`LoggedLimits`).
- **Cost:** One more read of the previous manifest for each disabled table.
- **Test:** `ChainMismatchTest.cellThatARaisedLimitOfADisabledTableUncoversIsNoMismatch`, which also checks that a lost write is reported.
- **The tester's script:** passes.
