# A split during a scan brought back deleted rows at the source

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** After a major compaction and a split during a scan, the source had 200 rows, and backups and the standby had 100.
- **Cause.** A defect of HBase. The closing parent leaves the compacted file that the scanner references. The daughters get it under a new name, which the compaction's output does not list, and its tombstones are gone.
- **Fix.** `CompactedFiles` archives those files when the region closes, at both sites. That also covers merges and clones. After a crash, HBase opens the region again before a split, which removes them.
- **Cost.** One NameNode call for each file that is compacted and not yet archived when a region begins to close.
- **Test.** `StoreFileCases.splitDuringAScanRevivesNoCompactedFile`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
