# A second, wider revert left columns empty

- **Found by:** an independent tester (a model).
- **Symptom:** 100 rows that it should have restored were conflicts. No release had this bug: it came with the fix of [later version deletes](bug-revert-undoes-later-version-delete.md).
- **Cause:** The first revert's version deletes looked like a client's.
- **Fix:** A revert's tombstones have a tag.
- **Cost:** [That tag](bug-revert-counts-own-writes-as-conflicts.md) on each tombstone. Those of 0.3.0's reverts have none, and still give that conflict.
- **Test:** `LaterChangeCases.checkWiderSecondRevert`, which was not run without the fix.
- **The tester's script:** passes.
