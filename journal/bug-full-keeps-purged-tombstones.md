# A full just before a compaction's commit kept its purged tombstones

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** 50 rows that were imported again after the compaction were missing from the next incremental and the standby.
- **Cause.** The purge marker precedes the commit. A full between them has the tombstones, and its log begins after the marker.
- **Fix.** A snapshot begins with a flush. One that arrives between the marker and the commit logs the purge again, so the full's log has it.
- **Cost.** One more marker and WAL sync for such a flush.
- **Test.** `StoreFileCases.fullBetweenAPurgeMarkerAndItsCommitLosesNoLaterPut`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
