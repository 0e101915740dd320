# A restore by cloning completed with a corrupt block

- **Found by:** an independent tester (a model).
- **Symptom:** One byte of a standby's file was damaged. The job completed, and a scan of its table failed.
- **Cause:** The job read only a sample of the blocks. Asking HDFS is not enough either: it knows only the corrupt replicas that a client or its scanner has read.
- **Fix:** The regions of the staging table read every block before the table is sealed. A failure, or a table of which nothing was read, selects the repository.
- **Cost:** A clone's time is no longer independent of its bytes: it includes one read of the table, by all its regions at once. Not measured at scale.
- **Test:** `CloneRestoreIT.regionLimitOrCorruptBlockSelectsTheRepository`.
