# A WAL that is truncated just after its split loses writes without a gap

**Open.** Found by an independent tester (a model). While the agent was down, a dead server's last WAL was truncated after its split and before a region opened. A complete incremental lacked 100 rows.

**Cause.** `RecoveredWals.recordLengths` records the length at the region opening, not the length that the split read.

**Test.** None yet: it needs a WAL split on a cluster.
