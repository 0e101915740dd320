# A full just before a compaction's commit kept its purged tombstones

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** 50 rows that were imported again after the compaction were missing from the next incremental and the standby.
- **Cause.** The purge marker precedes the commit. A full between them has the tombstones, and its log begins after the marker.
- **Fix.** A snapshot begins with a flush. If one arrives between the marker and the commit, `PurgeRecorder` logs the purge again after the commit. The intent now stays until then, so a crash repeats it too.
- **Cost.** One more marker in that case. If the region closes in the 50 ms before that marker, the table is invalidated.
- **Test.** `StoreFileCases.fullBetweenAPurgeMarkerAndItsCommitLosesNoLaterPut`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
