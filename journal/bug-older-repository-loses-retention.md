# An older repository lacked a recorded retention

- **Found by** a developer (a model), by reading.
- **Symptom.** A retention key was set after a copy of the repository was taken, and later left the configuration. With the copy back, backups expired under the shorter fallback.
- **Cause.** Only the catalog recorded the key.
- **Fix.** Servers also record each tenant's keys under the remote `HBASE_ROOTDIR/.tallow/retention`. Expiry, erasure and a promotion first add them to the catalog. Where the two differ, the value that keeps more counts, so either store can go back.
- **Cost.** One NameNode listing for each tenant and `repository.maintenance-interval`. Expiry needs the remote HDFS, also with a repository on S3.
- **Test.** `RetentionRecordsTest`.
