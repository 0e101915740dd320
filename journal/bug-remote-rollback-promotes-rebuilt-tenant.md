# A rollback of the remote HBase promoted a tenant after a failback to a rebuilt source or by an earlier release

- **Found by:** an independent tester (a model), by reading the code; shown in unit tests.
- **Symptom:** As in [the first case](bug-remote-rollback-repeats-promotion.md), the returned copy became the tenant's current data without a command.
- **Cause:** After a failback to a rebuilt source, the origin's standby is `DROPPED`, so `LostBranches` gave its promoted fence a new branch. A failback of an earlier release has no last epoch.
- **Fix:** A fence gets no branch if a later id of its name has received a failback. A promoted fence below the epoch that last wrote the standby is no promotion, and the applier records the missing last epoch.
- **Cost:** None. [Two cases](bug-remote-rollback-promotes-without-epoch.md) remain.
- **Test:** `RolledBackFenceTest.fenceOfTheOriginGetsNoBranchAfterAFailbackToARebuiltSource` and `fenceOfAFailbackWithoutALastEpochIsNoPromotionAfterAReload`.
