# A table name with a digit outside ASCII failed its tenant's fulls

- **Found by** a developer (a model), by reading. A test reproduced it on a cluster; there is no tester's script.
- **Symptom.** The snapshot of a table such as `sales２` failed once the table had a file.
- **Cause.** HBase's last check of a snapshot, that its files exist, builds link names, whose pattern admits fewer digits than a table's name. All earlier steps work, and so does the cleaner's hold on the files.
- **Fix.** HBase has no hook between that failure and its deletion of the working directory. For Tallow's own snapshots of such tables, `UnlinkableSnapshot` wraps the procedure's status, and completes the snapshot when that failure is reported. The agent accepts a completed snapshot whose procedure has failed.
- **Cost.** One more private field. The master logs each such snapshot as failed, and other snapshots wait up to 5 s for its start. After a longer start or a master failover, Tallow takes another.
- **Test.** `TenantIsolationIT.tableWithANonAsciiDigitIsLoadedAndRestored` takes a full and restores it. It replaces an expected failure in `PublishingIT`, whose cluster has no plugin.
