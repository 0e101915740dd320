# After a rollback of the source's HDFS, a newer tenant could not be removed

- **Found by** a developer (a model), by reading, as the remainder of [an earlier fix](bug-source-rollback-undetected.md).
- **Symptom.** A tenant that was created after the copy stayed `stalled` unless it was restored or promoted. `tenant remove` and `tenant erase` refused it. Its backups and its standby stayed intact.
- **Cause.** The source has no namespace, queue or id of the tenant, so nothing ships a gap or a drop for it.
- **Fix.** If the agents do not know a tenant, `tenant remove` goes to a server. That confirms with the source that it has neither the namespace nor a queue, and ends the log with a `tenant_removed` gap (`LostTenants`). The tenant is then no longer `stalled`, keeps its backups and standby, and can be erased. `status` names the command.
- **Why not automatically.** The source looks the same while it is rebuilt after a disaster. The tenant has lost its namespace, so `stalled` is the true report until an operator decides.
- **Cost.** The servers answer one more route.
- **Test.** `LostTenantsTest`, `SourceModeCheckTest.serverRemovesOnlyATenantWithoutAQueueOrNamespace` and `StatusMergerTest.lostTenantIsNotStalledAfterItsRemoval`. They replace an expected failure whose state was fixed.
