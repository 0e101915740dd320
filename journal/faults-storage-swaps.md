# Swaps, offline regions and table changes in the fault campaign

## Problem

The campaign had passed 1,038 faults, and users still found wrong backups with an older spool, stalls
with an offline region, and a healthy status with a dead standby. It injected none of these, and never
read a tenant's state.

## Changes

Swaps run between rounds, with one daemon paused across them, because a swap justifies a loss and would
hide a false one during overlapping faults. Bulk loads and schema changes got a table and a record of
their own. Every `healthy` state is compared with the times beside it, which the restores prove.

## Findings

Three campaigns at a time ran on machines of eight cores while the fixes were written.

| observation | cause | fix |
| --- | --- | --- |
| `capture_loss` for every tenant after plain kills, in 3 of 5 runs | A failed WAL roll leaves a file name that no link mentions, and the new continuity check took it for a released WAL. | The plugin tracks the writer's real file. |
| `healthy` with a standby minutes behind, during a re-baseline and then on hold | The state followed the backup alone. | Both consumers count; a held tenant becomes `paused`. |
| A row "changed at the source" without a write | The checker took a partly rejected `RowMutations` for a failed one. | Its outcome is unknown. |
| A re-baseline never ended | HBase lost the wake-up of a snapshot's region procedure, which blocked later snapshots of the table. | The plugin retries the procedure. |
| Four tables re-baselined for "a plugin hook failed" | After a failed roll, HBase closes its WALs 5 s before it aborts, and regions opened meanwhile. | A closed WAL acknowledges nothing, so no loss is recorded. |
| A standby table was missing at its reported sync point | The table was being swapped for its reloaded copy. | Status reports no sync point during a swap. |

The campaign had faults of its own. It did not retry `release` or `assign` when another fault made them
fail. Six DataNodes on a 22 GB disk refused all writes, because each open replica reserves a block of
128 MB; the campaign now uses 8 MB, and Tallow fits the block size to each object.

## Runs of 1,000 faults

None found a wrong result.

| commit, seed | faults | outcome |
| --- | --- | --- |
| a90b51f4, 71 | 1,013, complete | Four reported re-baselines of the bulk-loaded table were not justified. Two said that a file was deleted before capture, just after a spool rollback. Two said that a pending load's record was damaged or from an older spool, before any swap; their cause is unknown. |
| 7ee470c5, 73 | 333 | A fault of the campaign, still open: a delayed `hold` took effect after its `release`. |
| 7ee470c5, 192 | 269 | All tenants stalled, and then breached the cap. A RegionServer aborted while it created its first WAL, and archived the file without closing it. HBase had nothing to split, so only HDFS's hard lease limit would have closed it. The agent now starts lease recovery for an archived WAL of a dead server. |
| 7ee470c5, 72 | 1,125, stopped before its last checks | Every tenant got `standby_data_loss` and a reload, 0.4 s after a remote master had initialized. The inferred cause is that the master's namespace cache was still empty, and its `NamespaceNotFoundException` was taken for a lost copy although the fence had just been read. That exception now fails the check, which is repeated. No test reproduces it. |
