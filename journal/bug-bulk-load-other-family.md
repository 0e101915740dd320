# Rows that were loaded under another family name were missing from every backup

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Store files of family `data` were loaded into family `d`. The source returned 100 rows; restores and the standby had none, also after a full.
- **Cause.** HBase does not check the family of loaded cells, and serves them under their own name. Tallow dropped the cells of a family that the schema lacks.
- **Fix.** No mutation can write such a cell to a standby, so the plugin refuses the load before HBase moves a file (`LoadedFamilies`). Cells that a store already has are copied under the store's family, so their rows and values are kept, but not their family name. If the names in one row of one file then break its order, the full fails and names the row.
- **Cost.** Such a load now fails. Every other load reads each file's trailer once more.
- **Test.** `StoreFileCases.fileOfAnotherFamilyIsRefusedAndStaysInPlace`, and the cases of another family in `BulkLoadFilesTest` and `RegionCursorTest`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
