# The pinned cap does not count the files of a cloned table

**Open.** Found by an independent tester (a model). The snapshot of a clone kept 40 MB in the archive against a `full.pinned-cap` of 5 MB, and status reported 0 bytes.

**Cause.** `SnapshotFiles.measureArchivedBytes` and `HBaseSnapshotSource.boundPinnedBytes` search only the archive of the snapshot's table. A clone's links point into the original's archive.

**Test.** `SnapshotFilesTest.archivedFileBehindTheLinkOfACloneIsMeasured` is expected to fail.
