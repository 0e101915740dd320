# A change of the store file tracker lets a revoked owner read the standby (open)

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** After `change_sft` on a table whose `OWNER` has no grant, that user has every right on the standby's table, until the namespace's grants next change.
- **Cause:** HBase grants a table to its `OWNER` in each alter. The source's change of the tracker runs no such hook, so no later settings correct the applier's alter.
- **Attempt:** `HBaseReplica` can alter through `OwnerGrants.modifyTable`, [as a revert does](bug-revert-alter-restores-revoked-owner-grant.md). That change has not passed its cluster tests yet.
- **Test:** None yet.
