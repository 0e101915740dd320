# Suspicions about reverts

| suspicion | what was run | result |
| --- | --- | --- |
| Under `NEW_VERSION_BEHAVIOR`, a concurrent delete passes a write's condition | `RevertModelIT`, whose writer deletes columns and families during each job | No wrong column. The delete can pass, and the job then [deletes its put again](bug-revert-misses-compacted-delete.md). A hook blocks the job's write, so a third of the writer's requests always lie between the job's read and its write. |
| A counter keeps the range's increments after a later increment | Nothing new | True, and counted as a conflict. The log has an increment as a put of its result, so nothing tells it from a client's own value. |
| Timestamps change | Nothing new | True for a version under a tombstone, which HBase gives no way to remove from one row. |
| Under `NEW_VERSION_BEHAVIOR`, a put in the future keeps a column from being restored | `RevertModelIT` | True, and counted as `future_tombstone`. A version that the same atomic write deletes still displaces the restored one, so that would need a timestamp in the future too. |
