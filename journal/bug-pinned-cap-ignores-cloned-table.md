# The pinned cap did not count the files of a cloned table

- **Found by:** an independent tester (a model).
- **Symptom:** The snapshot of a clone kept 40 MB in the archive against a `full.pinned-cap` of 5 MB, and status reported 0 bytes.
- **Cause:** Only the archive of the snapshot's table was searched. A clone's links point into the original's archive.
- **Fix:** The archive of every table that owns a file is searched. Files to which the table still links do not count: HBase keeps them anyway, and a large clone could otherwise never be backed up.
- **Cost:** One more listing of a table whose snapshot has links.
- **Test:** `SnapshotFilesTest.archivedFileBehindTheLinkOfACloneIsMeasured`, which failed before.
- **The tester's script:** passes (one run).
