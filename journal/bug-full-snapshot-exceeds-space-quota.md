# A full's snapshot counted against the tenant's space quota

- **Found by:** an independent tester (a model).
- **Symptom:** A major compaction during a full doubled the usage, and a tenant at 60% of its quota was refused writes.
- **Cause:** HBase charges every snapshot's archived files to its table.
- **Fix:** The source's master plugin hides Tallow's snapshots from the listing of HBase's `SnapshotQuotaObserverChore`, and from no other.
- **Cost:** The master logs a warning for each hidden snapshot in each pass of that chore. Snapshots at the remote site still count.
- **Test:** `SnapshotPinIT.onlyTheTenantsOwnSnapshotCountsAgainstItsSpaceQuota`.
- **The tester's script:** none.
