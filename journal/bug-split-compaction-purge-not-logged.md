# A compaction after a split purged a tombstone without a marker

- **Found by:** an independent tester (a model).
- **Symptom:** A later put with an older timestamp was missing from a complete incremental and from the standby, without a report.
- **Cause:** `PurgeRecorder` logged no purge if a compaction wrote as many cells as its files had. For a split's reference file, HBase estimates that count as half of the parent's.
- **Fix:** A compaction that reads a reference always logs its purge.
- **Cost:** At most one more marker for each store after a split or merge.
- **Test:** `SourceScenarioIT.purgeByTheFirstCompactionAfterASplitIsLogged`, which failed without the fix.
- **The tester's script:** not run again.
