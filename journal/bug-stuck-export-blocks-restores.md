# An export to a silent HDFS blocked every restore

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** A restore of 100 rows stayed at no progress while the export's NameNode was paused.
- **Cause.** Exports used the threads of restores to the remote site.
- **Fix.** Exports have their own, for each file system of their destinations.
- **Not covered.** All `file://` destinations count as one file system. A stuck range with cells of over 4 MiB keeps its share of the heap, for which other such ranges of exports and of restores to the remote site wait.
- **Test.** `RestoreFaultTest.blockedRestoreToTheSourceDelaysNoRestoreToTheRemoteSite`, with an export; `blockedExportDelaysNoExportToAnotherFileSystem`; `TenantIsolationIT.silentExportDestinationBlocksNoOperationOfABystander`.
