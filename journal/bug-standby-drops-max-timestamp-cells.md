# A version delete removed loaded cells with the greatest timestamp from the standby

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The standby had none of 100 cells at `Long.MAX_VALUE` after an older version of each was deleted.
- **Cause.** HBase's read of one column omits such a cell, so the column reset does too, and the applier took it as discarded.
- **Fix.** `RowChange` applies no reset to such a put, as the resolver of restores already did.
- **Cost.** None.
- **Test.** `StandbyRowCases.resetKeepsALoadedPutWithTheGreatestTimestamp`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
