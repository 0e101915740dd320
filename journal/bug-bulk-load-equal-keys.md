# Two files of one bulk load shared a key, and copies kept the wrong value

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The source showed the corrected value in 100 rows; restores and the standby showed the original.
- **Cause.** The files of one load have one sequence id. HBase then orders them by size, load time and name. The load's merge had no such order, and the cursor of fulls used only the sequence id.
- **Fix.** Loads are read through `RegionCursor`, as fulls are, and it has HBase's order. HBase's own choice can still change without a write, when a split or a minor compaction treats the two files differently.
- **Cost.** A load's reader opens two streams for each file instead of one.
- **Test.** `BulkLoadFilesTest.equalKeysOfTwoFilesResolveAsInHBase` and `RegionCursorTest.equalKeysOfOneLoadResolveAsInHBase`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
