# A tenant that was created during the remote master's start got no standby

- **Found by** an independent tester (a model), on clusters with `hbase.quota.enabled`: five of six tenants in two runs.
- **Symptom.** The standby was `stalled` with a `NullPointerException` until the master's next restart.
- **Cause.** HBase reports its master as initialized before it starts the quota manager. The applier's retries hit that interval, and the half-created namespace then refused every table.
- **Fix.** The plugin refuses the creation of a namespace with `PleaseHoldException` until the quota manager runs.
- **Test.** `MasterStartTest`.
