# Deleting a region during a WAL split loses other tenants' edits at the source (open)

- **Found by:** an independent tester (a model), once under load; a developer (a model) reproduced it.
- **Symptom:** After a RegionServer's crash, HBase lacked acknowledged rows that the backups had, and there was no gap. The next full raised `chain_mismatch`, and 6 backups became `suspect`. In the test, 1 of 10 rows remains.
- **Cause:** A split parent or a dropped table is deleted while a WAL split writes its `recovered.edits`. The write fails, and HBase stops reading the WAL. Closing that file then throws `FileNotFoundException`, which replaces the first error. `SplitLogWorker.splitLog` logs "Done, WAL ... does not exist anymore", and the master archives the WAL. Stock HBase 2.6.4 has this fault.
- **State:** Open.
- **Test:** `UnloggedChangeIT.dropDuringAWalSplitKeepsOtherRowsOfTheSource`, which is expected to fail.
