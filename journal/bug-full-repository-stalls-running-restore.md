# A full repository stalled a running restore

- **Found by** a developer (a model), by reading.
- **Symptom.** A restore that started before the repository filled up waited for space.
- **Cause.** A job that started in the repository stored its progress only there.
- **Fix.** When the repository has no space for a job's commit or layout, the job moves to the storage of [new restores](bug-full-repository-refuses-restores.md). The move creates a marker before it copies the state, and a commit in the repository counts only if no marker follows it. An ended job stays active until its pin can be removed.
- **Cost.** Each read of a running job lists one directory of the remote HBase's file system, and each commit lists it twice. Running jobs thus need that file system, also those that restore to the source.
- **Test.** `RestoreFaultTest.runningRestoreCompletesWithAFullRepository`, `otherServerContinuesARelocatedJobAndUnpinsOnceThereIsSpace` and `cancellationInAFullRepositoryOutlastsTheReturnOfSpace`.
