# A promotion ended a hold

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The promoted copy's fulls expired, and a failback replaced the held tenant's source tables.
- **Cause.** The promoted copy gets a new tenant id, which began without a hold.
- **Fix.** The new id begins with its origin's hold. `hold` and `release` also reach an id that a concurrent promotion creates. A tenant that was promoted before this fix needs `tallow hold` again.
- **Cost.** Each `hold` and `release` lists the tenants twice.
- **Test.** `StandbyProtectionTest.promotedCopyInheritsTheHold`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
