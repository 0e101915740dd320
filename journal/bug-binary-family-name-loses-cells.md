# Copies lacked cells of a family whose name is not UTF-8

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** Limits that were raised on a disabled table gave the copies other versions than the source had. Each bulk load into such a family cost a table full.
- **Cause.** HBase names a store's directory after the decoded name. Tallow encoded that name again, and got bytes that belong to no family.
- **Fix.** A load's files are matched to their store by its directory's name, and their cells keep their own bytes. The plugin's records of raised limits hold such a name in hexadecimal.
- **Cost.** None.
- **Not covered.** HBase's own WAL replay fails for such a family, so no crash was run.
- **Test.** `StoreFileCases.copiesHaveAFamilyWhoseNameIsNotUtf8`. It failed without the fix.
