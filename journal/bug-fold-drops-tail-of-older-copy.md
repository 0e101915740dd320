# A fold dropped frames that an older copy of the repository had

- **Found by** seed 107 of `SimulationTest.promisesHoldWhenCopiesReplaceTheStores`, after a change of capture had moved its random draws.
- **Symptom.** An older copy replaced the repository under a running server. The end of a tenant's log then went back once more, so the gap included frames that the copy had.
- **Cause.** A server reads its own group log from memory. That state was from the lost history, in which the tail was folded and removed. The fold took the tail for lost, and removed the catalog's attachment.
- **Fix.** A fold that misses a tail reads the group log from storage first.
- **Cost.** One listing for each missing tail.
- **Test.** `FoldAfterRollbackTest`.
