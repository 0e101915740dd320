# Suspicions about reverts

| suspicion | what was run | result |
| --- | --- | --- |
| Under `NEW_VERSION_BEHAVIOR`, a concurrent delete passes a write's condition | `RevertModelIT`, whose writer deletes columns and families during each job | No wrong column. The delete can pass, and the job then [deletes its put again](bug-revert-misses-compacted-delete.md). The test does not force that order on a cluster; unit tests do. |
| A counter keeps the range's increments after a later increment | Nothing new | True, and counted as a conflict. The log has an increment as a put of its result, so nothing tells it from a client's own value. |
| Timestamps change | Nothing new | True for a version under a tombstone, which HBase gives no way to remove from one row. |
| Under `NEW_VERSION_BEHAVIOR`, a put in the future keeps a column from being restored | `RevertModelIT` | True, and counted as `future_tombstone`. A version that the same atomic write deletes still displaces the restored one, so that would need a timestamp in the future too. |

`RevertModelIT` gives no short TTL to a put after the range in the rows of its concurrent writer. Once such a put has expired, its column is a
conflict that keeps the range's value, and the check cannot tell what a concurrent put should leave below itself. The other rows have such puts.
