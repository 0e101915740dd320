# A standby waited for an operator after a loss of the repository alone

- **Found by** `SimulationTest.promisesHoldWhenCopiesReplaceTheStores`, in 3 of the seeds 250 to 749 of the unchanged build. Its usual 250 seeds passed by chance.
- **Symptom.** After the repository was emptied or replaced, the standby kept its copy "because the primary may have lost its writes too", and stayed behind until `tallow release`. The source was intact.
- **Cause.** [The log at the copy's time](bug-older-copy-overwrites-newer-standby.md) decides that, and was retained only once a load had found the copy ahead. If the new full completed first, the retention expired it, and its absence keeps the copy.
- **Fix.** While a standby needs a baseline, the log from its watermark to the last `repository_loss` gap is retained.
- **Cost.** That log stays until the load starts. It is mostly the gap, which has no objects.
- **Test.** `ReloadGuardTest.repositoryLossThatPrecedesTheFirstLoadAttemptNeedsNoOperator`.
- **Other seeds.** See [the failures that remained](simulation-store-swap-checks.md).
