# A small pack's hung write held the lock of all group commits

- **Found by** a developer (a model), by reading the code.
- **Symptom.** The other lane's commit waited for the hedge, 1 to 2.5 s, and without a second pipeline until the write ended.
- **Cause.** A commit is staged while its pack is written, so it waited for that pack inside the lock.
- **Fix.** A commit whose pack is durable preempts the holder after 300 ms. The holder has published nothing, waits outside the lock, and commits again.
- **Rejected.** A fixed timeout: on a slow store every commit would be staged twice, with nobody waiting.
- **Cost.** A preempted commit takes one more listing and write, and leaves a staged file until the next cleaning.
- **Still open.** The tenants in the hung pack wait for it, and two hung packs occupy both lanes.
- **Test.** `OverlappingCommitTest.packWriteThatHangsOnItsExecutorDoesNotDelayAnotherTenantsFrame`.
