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
| a90b51f4, 71 | 1,013, complete | Four reported re-baselines of the bulk-loaded table were not justified. Two said that a file was deleted before capture, just after a spool rollback. Two said that a pending load's record was damaged or from an older spool, before any swap. See below. |
| 7ee470c5, 73 | 333 | A fault of the campaign, still open: a delayed `hold` took effect after its `release`. |
| 7ee470c5, 192 | 269 | All tenants stalled, and then breached the cap. A RegionServer aborted while it created its first WAL, and archived the file without closing it. HBase had nothing to split, so only HDFS's hard lease limit would have closed it. The agent now starts lease recovery for an archived WAL of a dead server. |
| 7ee470c5, 72 | 1,125, stopped before its last checks | Every tenant got `standby_data_loss` and a reload, 0.4 s after a remote master had initialized. The inferred cause is that the master's namespace cache was still empty, and its `NamespaceNotFoundException` was taken for a lost copy although the fence had just been read. That exception now fails the check, which is repeated. No test reproduces it. |

## The four re-baselines of seed 71

A table's loss is two events, one at each end of its range, so there were two losses. The run's logs were
not kept. The first cause is therefore inferred from the code, and reproduced only by unit tests.

| candidate for the unusable record | verdict |
| --- | --- |
| It was read while it was written, was left by a killed server, or had a stale length. | Impossible. The content is an attribute, and the file is renamed into place afterwards. |
| A region's opening listed a dead master's counter, and the new master deleted its copy before the comparison. | Probable, and fixed. The opening took that for an older spool and recorded a reset, without any gap. Every earlier pending record was then unusable. |
| The NameNode refused the read of the attribute, as it does while it starts. | Fixed. Any refusal counted as "attributes are disabled", and the empty file then failed its checksum. No NameNode had been killed by then. |

The missing file is a true consequence of the rollback. The older cursor precedes a load that was sealed,
released and compacted, and the older spool lacks later holds. The message sent the operator to
`tallow check`; it now names the swap and when it was detected, and the campaign compares that time.
Dropping such losses, because the swap's gap covers them, was rejected: a load that was recorded before the
swap can commit after the re-baseline's snapshot.
