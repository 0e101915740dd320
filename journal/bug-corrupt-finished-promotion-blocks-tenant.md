# A damaged catalog of a finished promotion captured the tenant's name

- **Found by:** an independent tester (a model).
- **Symptom:** `restore --latest` by name failed with `CorruptObjectException`.
- **Cause:** A corrupt catalog has no controls, so the branch passed for the newest source id.
- **Fix:** A name never selects an id that a closed divergence names. Its hold is recorded outside the repository, and its erasure is checked against the name's current id.
- **Cost:** None.
- **Test:** `CopyReconcilerTest.nameIgnoresAFinishedBranchWhoseCatalogIsCorrupt`, and `finishedBranchWhoseCatalogIsCorruptCanBeHeldAndErased`, which failed with the fix disabled.
- **The tester's script:** passes. Its verdict covers only the restore by name.
