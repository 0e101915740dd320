# A repository from during a promotion left both sites read-only

- **Found by:** an independent tester (a model), for one of 22 tenants.
- **Symptom:** A copy of the repository was taken during a promotion, and put back after the failback. The source was fenced, and the standby stayed read-only.
- **Cause:** One commit recorded the promotion, and a later one chose the branch's id from the clock. A copy from between them got a new id, for which the source had no record of a finished failback.
- **Fix:** Both are one commit, so the branch returns under its id, and the source ends it. A pending promotion in such a copy also made a frozen copy writable; it is now cancelled, as for a reloaded one.
- **Cost:** A request that arrives before the server has seen the frozen copy must be repeated, which a waiting `tallow standby promote` does.
- **Test:** `StandbyProtectionTest.repositoryThatEndsWithAPromotionRecreatesTheSameBranch`, `pendingPromotionOfAnOlderRepositoryDoesNotUnfreezeTheCopy`.
- **On a running cluster:** Six tenants got copies without their branch and their last 0 to 5 commits. Those without one or two commits were read-only at both sites before the fix, and none was after it.
