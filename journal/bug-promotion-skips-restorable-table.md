# A promotion omitted a restorable clone

- **Found by:** an independent tester (a model). No release had this bug: it came with the fix of [renamed tables](bug-promotion-loses-renamed-table.md).
- **Symptom:** While a second clone was invalid, the promoted copy lacked the first, whose 400 rows the recovery point restored.
- **Cause:** No table was loaded while any was invalid.
- **Fix:** A promotion loads each restorable table that the copy lacks, which removes nothing. Its reported sync point can still precede the dry run's.
- **Cost:** None.
- **Test:** `StaleTableIT.promotionLoadsARestorableCloneWhileAnotherIsInvalid`.
- **The tester's script:** passes.
