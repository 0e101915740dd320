# An export to a silent HDFS blocked every restore

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** A restore of 100 rows stayed at no progress while the export's NameNode was paused.
- **Cause.** Exports used the threads of restores to the remote site.
- **Fix.** Exports have their own. One stuck export still delays the others.
- **Test.** `RestoreFaultTest.blockedRestoreToTheSourceDelaysNoRestoreToTheRemoteSite`, with an export.
