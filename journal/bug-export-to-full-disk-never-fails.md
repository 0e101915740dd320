# An export to a full local disk never ended

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** The job stayed `running`, without an error or a stall.
- **Cause.** Hadoop's local file system throws `FSError`, which no job counts as a failure.
- **Fix.** The export converts it to an `IOException`, so `restore.retry-timeout` applies.
- **Test.** `ExportTargetTest.fullLocalDiskIsAnIoException`.
