# Restored tables with coprocessors kept an attribute of the restore

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** The restored descriptor had `tallow.restore.snapshot`.
- **Cause.** HBase changes such a table only by reopening its regions, and that kind of `modifyTable` could drop a family that a client has just added.
- **Fix.** Such a table carries the attribute in a family, and `modifyColumnFamily` removes it.
- **Cost.** Its regions reopen once before the restore completes. Tables that were restored earlier keep the attribute, which has no effect.
- **Test.** `StoreFileCases.restoredTableWithACoprocessorHasNoCloneMarker`. It failed without the fix.
