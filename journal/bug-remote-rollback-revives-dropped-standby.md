# A rollback of the remote HBase brings back a dropped tenant's standby (open)

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The standby of a tenant that was dropped, and not erased, returns and stays readable.
- **Cause:** The phase `DROPPED` is final, so no applier inspects the namespace again.
- **Fix:** Not attempted. [An erased tenant's standby](bug-remote-rollback-revives-erased-standby.md) is dropped again.
- **Test:** None yet.
