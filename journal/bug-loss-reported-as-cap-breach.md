# A backlog after a loss was reported as a breach of the cap

- **Found by:** an independent tester (a model), once: a `cap_breach` at 13% of the cap after an older spool. A developer (a model) reproduced it in the simulation.
- **Symptom:** A tenant with a `capture_loss` gap also got a `cap_breach`, far below the cap.
- **Cause:** The log of a tenant with an unsealed loss is discarded at once when it fills half of a shard, because it restores nothing before a new baseline. That discard had the cause of a tenant that is stalled beyond `capture.stall-timeout`.
- **Fix:** It has the cause `capture_loss`, unless the tenant is stalled too.
- **Cost:** None.
- **Test:** `SpoolSwapScenarioTest.backlogThatFillsAShardAfterALossIsNoCapBreach`, whose history fails without the fix. It was not run on a cluster.
