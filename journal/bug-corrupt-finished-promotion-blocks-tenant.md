# A damaged catalog of a finished promotion captured the tenant's name

- **Found by:** an independent tester (a model).
- **Symptom:** `restore --latest` by name failed with `CorruptObjectException`.
- **Cause:** A corrupt catalog has no controls, so the branch passed for the newest source id.
- **Fix:** A name never selects an id that a closed divergence names. `hold` and `tenant erase`, which open every id of a name, still fail on the damaged one.
- **Cost:** None.
- **Test:** `CopyReconcilerTest.nameIgnoresAFinishedBranchWhoseCatalogIsCorrupt`.
- **The tester's script:** not rerun.
