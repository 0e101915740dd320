# A rollback of the remote HBase can repeat a promotion if no epoch is compared (open)

- **Found by:** a developer (a model), in unit tests.
- **Symptom:** The fence of a promotion that has failed back returns, and the old copy becomes the tenant's current data without a command. A failback then removes the source's later writes. There are two cases:
  1. The failback recorded no last epoch, and no applier has written the standby since, or since its last reported loss. That is a failback of an earlier release, or of a branch that was recreated after a loss of the repository.
  2. The namespace was dropped after the failback. The copy then takes the name from a namespace that was created again.
- **Cause:** In the first case, the catalog has no epoch that tells the fence from a promotion that the repository has lost. In the second, `LostBranches` lists fences without their epochs.
- **Attempt:** [The comparison with the fenced epoch](bug-remote-rollback-promotes-rebuilt-tenant.md) needs a written standby. The catalog's own epoch cannot replace it, because it can also advance between a real promotion and its record. The second case needs the epoch in `ListedCopy`, which was not tried.
- **Test:** `RolledBackFenceTest.fenceOfAFailbackWithoutALastEpochIsNoPromotionBeforeAReload` and `fenceOfAFinishedPromotionGetsNoBranchAfterTheNamespaceWasDropped`, both expected to fail.
