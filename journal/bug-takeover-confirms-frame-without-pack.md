# After a rollback, the next server confirmed a frame that had no pack

- **Found by** seed 384 of `SimulationTest.promisesHoldWhenCopiesReplaceTheStores`.
- **Symptom.** A `corruption` gap for a frame that the source still had when it was confirmed.
- **Cause.** A copy from just before a pack replaced the repository, and the late commit was valid in it. Only its writer checked the pack, and died first. The next server confirmed the repeated frame, because the closed tail covered it.
- **Fix.** The log's state keeps the tails as they were before the newest pack. If that commit has no [copy](bug-lost-group-commit-loses-confirmed-cut.md) and both objects of its pack are missing, any other change of the log, and a fold, first commits `Revoke`. A writer that has to store its pack again makes one more commit before it answers, so exactly one of the two wins.
- **Why the copy is evidence.** The writer stores it after its check of the pack, and before any receipt. Without that, the loss of both objects of a confirmed pack would shorten the log silently, instead of leaving a gap.
- **An upgrade.** An independent tester (a model) saw confirmed frames of release 0.5.0 revoked, whose commits have no copies. Only appends of format 6 are revocable now.
- **Options.**
  - Start the successor's tail at the missing frame, with no change of the group log. The sealer's fold can record the gap first.
  - Supersede the commit by a checkpoint, like a stray one. That is not ordered against the writer's next commit.
  - A commit between the pack and its append would make the late one a stray, and double every commit's time.
- **Cost.** One or two existence checks when a process changes a log whose newest commit has no copy yet. A checkpoint holds the tails of the last pack twice.
- **Not covered.** A copy of the repository that has only the first bytes of a pack and of its copy.
- **Test.** `RevokedFrameTest`.
