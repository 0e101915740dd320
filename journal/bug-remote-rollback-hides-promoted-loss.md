# A rollback of the remote HBase under a promoted copy was not reported as a loss

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The namespace is the read-only standby again, and the status blamed an older repository. `tallow standby promote` then made the older rows writable without an event, and the fulls with the lost writes could be thinned. Not reproduced on a cluster.
- **Cause:** `CopyReconciler` interpreted every read-only fence as a freeze that the repository had lost.
- **Fix:** Such a freeze has a greater epoch than the catalog knows. Any other read-only fence is `standby_data_loss`, which exempts the earlier fulls from thinning, and the status says that the rows are older.
- **Cost:** None. A rollback to a time after the promotion leaves the fence as it is, and has [its own fix](bug-remote-rollback-after-promotion.md).
- **Test:** `CopyReconcilerTest.rollbackOfTheRemoteHBaseToTheStandbyIsOneLossAndKeepsTheFulls`, which failed before.
