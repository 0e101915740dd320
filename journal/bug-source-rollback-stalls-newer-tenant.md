# After a rollback of the source's HDFS, a newer tenant stays stalled (open)

- **Found by** a developer (a model), by reading, as the remainder of [an earlier fix](bug-source-rollback-undetected.md).
- **Symptom.** A tenant that was created after the copy is `stalled` until it is restored or promoted, and `status` names both commands. `tenant remove` and `tenant erase` refuse it. Its backups and its standby stay intact.
- **Cause.** The source has no namespace, queue or id of the tenant, so nothing ships a gap or a drop for it.
- **State.** No fix was built. An automatic drop would delete the standby, which is the tenant's only live copy, and the source looks the same when it is being rebuilt after a disaster. A gap without a drop would wait for a baseline for ever. So the operator must decide, and `tenant remove` would have to reach the servers for an id that the source lacks.
- **Test.** `StatusMergerTest.tenantThatARollbackRemovedDoesNotStayStalled`, which is expected to fail. It shows the reported state; no test rolls back a cluster's HDFS.
