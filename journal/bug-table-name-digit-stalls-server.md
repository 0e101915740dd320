# A bulk load into a table named `sales２` stalled its RegionServer's tenants

Found by an independent tester (a model).

**Symptom.** Every read of the WAL failed with `is not a valid HFileLink pattern`, also after the table was dropped.

**Cause.** Tallow located a store file through the name of an HFile link. That name admits only ASCII digits, and a
table's name admits all. `StreamReader` retried any failure of an entry's conversion without limit.

**Fix.** `StoreFileLinks` builds the paths directly, so the load is captured. A restore loads the files of such a table,
because HBase cannot clone it. Any other entry that cannot be converted is a loss of its table alone.

**Still open.** HBase fails every snapshot of such a table once it has a file, for the same reason. So its tenant's
fulls fail, with that cause, until the table is dropped; other tenants are unaffected. This was read in HBase's code.

**Cost.** None.

**Test.** `BulkLoadFilesTest.fileOfATableWithANonAsciiDigitIsRead`, `InvalidEntryTest` and
`TenantIsolationIT.tableWithANonAsciiDigitIsLoadedAndRestored`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
