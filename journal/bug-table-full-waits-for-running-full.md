# A clone during a long full stops the tenant's recovery point

**Open.** Found by an independent tester (a model). After a snapshot was cloned during a full, the recovery point stayed before the clone until that full ended. `target_missed` was reported.

**Cause.** `ChainScheduler.maybeStartFull` starts no table full while any full runs.

**Test.** `TableGapTest.tableFullDoesNotWaitForARunningFull` is expected to fail.
