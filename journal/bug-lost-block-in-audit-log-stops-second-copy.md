# One lost HDFS block stopped the second copy

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** With an audit entry that had no replica, every run failed before the first tenant.
- **Cause.** The copier tolerated a corrupt object, but not an unreadable one.
- **Fix.** It names an unreadable object like a corrupt one, and goes on. The run exits with 1.
- **Test.** `RepositoryCopierTest.sharedRecordWithoutAReplicaStopsNoTenant`.
