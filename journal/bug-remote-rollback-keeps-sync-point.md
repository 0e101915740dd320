# After a rollback of the remote HBase, a promoted copy kept a sync point that it lacked

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The rollback to the standby was reported. But `standby promote`, the status and the failback printed the promotion's sync point, and the failback removed source rows from before it.
- **Cause:** The report of the loss left the branch's sync point as it was.
- **Fix:** If the copy is a standby again, or has an earlier promotion's fence, as a second tester (a model) showed, its sync point becomes the applier's mark in table `hbase:tallow_standby`.
- **Cost:** The mark does not advance while a tenant is idle, so the sync point can be earlier than necessary. The copy is not reloaded; the source's id restores the writes between the two times.
- **Test:** `RolledBackFenceTest.copy*GetsItsOwnSyncPoint`.
