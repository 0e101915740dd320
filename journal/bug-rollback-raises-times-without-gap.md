# A spool's rollback raised the times of unread writes without a gap

- **Found by** `SimulationTest.promisesHoldWhenCopiesReplaceTheStores`, seed 108, once held batches had changed the seeds' histories. It was not shown on real processes.
- **Symptom.** A restorable cut lacked a write that was acknowledged 1.8 s before it.
- **Cause.** An agent that sees a shard go back raises the commit time of every unread entry above the lost passes. It left the gap to the servers, which detect the rollback themselves.
  An unreachable RegionServer had taken part in no lost pass, and reported nothing. The master did, but it was in another shard, where the tenant's progress was 3 s later, so its gap began after the write.

## Fix

The pass that raises the times also records a loss for the tenants of each unfinished server of its shard, from their progress in that shard. Both are one commit.

- **Cost.** The gap after a rollback can begin earlier. Every tenant already got one.
- **Test.** `RollbackLossTest` fails without the fix. The two servers must be in different shards, and the unreachable one must answer the first pass after the rollback.
  A tenant that is still stalled gets its gap from the end of its log, which hides the bug, and probably explains three earlier scripts that passed without the fix.
- **The master too.** The first fix left out the journal, on the assumption that the master always takes part in the lost passes. A silent master without a stored sample does not, and its unread DDL got a later time outside the gap.
  The test's second case showed that; it was not shown on real processes.
