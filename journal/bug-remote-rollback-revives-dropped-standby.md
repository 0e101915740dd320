# A rollback of the remote HBase brings back a dropped tenant's standby (open)

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The standby of a tenant that was dropped, and not erased, returns and stays readable.
- **Cause:** The phase `DROPPED` is final, so no applier inspects the namespace again.
- **Fix:** Not attempted. [An erased tenant's standby](bug-remote-rollback-revives-erased-standby.md) is dropped again, but the phase `DROPPED` alone does not justify that: an id also gets it when a later id holds the namespace. A fix must also require the logged drop and no hold, and exclude a concurrent claim by a later id.
- **Test:** `ErasedStandbysTest.namespaceThatAppearsAfterTheTenantWasDroppedIsDropped`, expected to fail.
