# A restore gave a table's owner the rights that had been revoked

- **Found by** an independent tester (a model).
- **Symptom.** The user in a table's `OWNER` attribute, who had no rights at the cut, had all of them on the restored table.
- **Cause.** HBase grants them when it creates the table, and a restore only added grants.
- **Fix.** A restore, or a revert that recreates the table, revokes that grant before it applies the backup's.
- **Cost.** One or two calls to the master per table. The owner still has the grant while the job runs.
- **Test.** `TargetNamespaceTest`. The tester's script passes.
