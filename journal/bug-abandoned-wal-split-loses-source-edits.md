# Deleting a region during a WAL split lost other tenants' edits at the source

- **Found by:** an independent tester (a model), once under load; a developer (a model) reproduced it.
- **Symptom:** After a RegionServer's crash, HBase lacked acknowledged rows that the backups had, and there was no gap. The next full raised `chain_mismatch`, and 6 backups became `suspect`. In the test, 1 of 10 rows remains.
- **Cause:** A split parent or a dropped table is deleted while a WAL split writes its `recovered.edits`. The write fails, and HBase stops reading the WAL. Closing that file then throws `FileNotFoundException`, which replaces the first error. `SplitLogWorker.splitLog` logs "Done, WAL ... does not exist anymore", and the master archives the WAL. Stock HBase 2.6.4 has this fault.
- **Fix:** The plugin installs `SplitOutputWriter`, a subclass of HBase's writer whose `close` throws a plain `IOException` instead. The split fails, the master retries it, and the retry skips the deleted region. Delaying the deletions was rejected: the janitor has no hook, and a wait with a limit leaves the race.
- **Cost:** One more split of that WAL. A site that sets `hbase.regionserver.wal.writer.impl` keeps its class and the fault, and the RegionServer logs a warning.
- **Not covered (read, not reproduced):** HBase's rename of an output can throw the same exception, if an earlier attempt left the same file and its region is deleted between two consecutive calls. That loses edits only if another error has already ended the same attempt early.
- **Test:** `UnloggedChangeIT.dropDuringAWalSplitKeepsOtherRowsOfTheSource`, which failed before.
