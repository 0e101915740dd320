# A recreated tenant with an unfinished baseline was not adopted

- **Found by:** an independent tester (a model).
- **Symptom:** Its namespace at the remote site got no backups.
- **Cause:** Adoption skipped every name that the repository knew.
- **Fix:** A name whose id has neither a standby nor a backup is adopted.
- **Cost:** None.
- **Test:** `CopyReconcilerTest.nameWithoutABackupIsAdopted`.
- **The tester's script:** passes.
