# An adopted tenant had no standby after its failback

- **Found by:** an independent tester (a model).
- **Symptom:** The standby was recorded as dropped, and the tenant was `healthy`.
- **Cause:** The frozen fence kept the adopted namespace's incarnation, which looked like a successor of the source's id.
- **Fix:** The branch records the source's id, and the copy is frozen under the lower incarnation.
- **Cost:** None. A standby that is already recorded as dropped is not repaired.
- **Test:** `CopyReconcilerTest.adoptedCopyIsFrozenUnderTheSourcesId`.
- **The tester's script:** passes.
