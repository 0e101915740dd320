# A full repository refused promotions

- **Found by:** an independent tester (a model).
- **Symptom:** With the repository's space quota exhausted, a promotion got 503.
- **Cause:** A promotion commits its request, an epoch and its progress to the repository.
- **Fix:** If that fails for lack of space, the standby's state continues in a commit log under the remote HBase's root directory, as [restores](bug-full-repository-refuses-restores.md) do. The log is named after the state that it continues, so any progress in the repository ends it. Its result is committed once there is space. A repeated request also moves a promotion that is already running.
- **Cost:** One listing every 15 s for each server. Such a promotion runs its jobs on one thread. Until there is space, the copy gets no backup, its source is not fenced, and the status does not show the promotion; the command warns of that.
- **Test:** `StandbyProtectionTest.fullRepositoryAcceptsAPromotionThatAnotherServerCompletes`, which replaces an expected failure.
