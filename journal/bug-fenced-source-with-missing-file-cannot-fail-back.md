# A fenced site with a missing store file could not rejoin

- **Found by:** an independent tester (a model).
- **Symptom:** Every rejoin request failed with `CorruptedSnapshotException`.
- **Cause:** The rejoin keeps each table as a snapshot, and an open region still lists the lost file.
- **Fix:** After that failure, the table is disabled for its snapshot, which then has the files that exist.
- **Cost:** That table is unreadable at the fenced site for seconds.
- **Test:** `RejoinSnapshotsTest`, with a fake master. Only the tester's script shows that HBase takes the second snapshot.
