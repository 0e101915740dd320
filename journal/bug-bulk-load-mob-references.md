# Loading a MOB family's store files made its copies unreadable

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Scans of the restore and the standby failed with `FileNotFoundException` for a MOB file of the source.
- **Cause.** A load's cells were logged as they were stored, as references.
- **Fix.** `LoadedCells` resolves them with the `MobCursor` of fulls. A missing value invalidates the table.
- **Cost.** One read of a MOB file for each loaded reference.
- **Test.** `BulkLoadFilesTest.mobReferencesAreLoggedAsTheirValues`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
