# A lost HDFS block stalled the baseline that should replace it

- **Found by:** an independent tester (a model), on a running cluster, while testing [an earlier fix](bug-lost-hdfs-block-keeps-full-complete.md).
- **Symptom:** The scrub failed a tenant's only full for a block without a replica. The new baseline stayed `running` until the file was deleted by hand, and the tenant had no restorable point.
- **Cause:** A full compares its snapshot with the previous full. It sent the rows of a missing or corrupt object whole, but retried an unreadable one without limit.
- **Fix:** A full treats an unreadable object of its chain as it treats a missing one.
- **Cost:** While all replicas of such an object are down, a full sends those rows whole, and does not compare them with the chain.
- **Test:** `ChunkSharingTest.fullSendsTheRowsOfAnUnreadableObjectAgain`.
