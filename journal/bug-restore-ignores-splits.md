# A restore lacks the splits after the newest full

**Open.** Found by an independent tester (a model). A table that had split into 4 regions after its full was restored with 1. No row was affected.

**Cause.** The log has no operation for a split or merge.

**Test.** `FullRecoveryIT.restoreHasASplitThatFollowsTheFull`, which is expected to fail.
