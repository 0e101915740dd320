# A full of a disabled table read a compacted file

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** A table was compacted and then disabled during a scan. The next full brought back 100 deleted rows, withdrew the correct backups and changed the standby.
- **Cause.** HBase leaves a compacted file in the directory while a scanner references it, and a disabled table's snapshot lists the directory. HBase ignores every file that another one names as its input; `RegionCursor` did not.
- **Fix.** `RegionCursor` applies that rule. The plugin also archives such files when a region closes.
- **Cost.** The ids of a full's source files changed, so that no re-baseline shares misread rows. The first re-baseline after the upgrade reads every row.
- **Test.** `RegionCursorTest.compactedFileThatAScannerKeptInTheDirectoryIsIgnored`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
