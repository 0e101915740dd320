# A rollback of the remote HBase can repeat a promotion whose failback recorded no epoch (open)

- **Found by:** a developer (a model), in unit tests.
- **Symptom:** The fence of a promotion that has failed back returns, and the old copy becomes the tenant's current data without a command. A failback then removes the source's later writes. It needs a failback without a last epoch, and no applier that has written the standby since, or since its last reported loss. That is a failback of an earlier release, or of a branch that was recreated after a loss of the repository.
- **Cause:** The catalog has no epoch that tells the fence from a promotion that the repository has lost.
- **Attempt:** [The comparison with the fenced epoch](bug-remote-rollback-promotes-rebuilt-tenant.md) needs a written standby. The catalog's own epoch cannot replace it, because it can also advance between a real promotion and its record.
- **Fixed:** The same happened to any namespace that was dropped after its failback, because `LostBranches` listed fences without their epochs. It now compares them. The returned copy needs a manual drop.
- **Test:** `RolledBackFenceTest.fenceOfAFailbackWithoutALastEpochIsNoPromotionBeforeAReload` is expected to fail. `fenceOfAFinishedPromotionGetsNoBranchAfterTheNamespaceWasDropped` covers the fixed part.
