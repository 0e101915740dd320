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
| 7ee470c5, 73 | 333 | A tenant stayed on hold after its `release`. The log is lost; both possible causes are fixed (see below). |
| 7ee470c5, 192 | 269 | All tenants stalled, and then breached the cap. A RegionServer aborted while it created its first WAL, and archived the file without closing it. HBase had nothing to split, so only HDFS's hard lease limit would have closed it. The agent now starts lease recovery for an archived WAL of a dead server. |
| 7ee470c5, 72 | 1,125, stopped before its last checks | Every tenant got `standby_data_loss` and a reload, 0.4 s after a remote master had initialized. The cause is not proven (see below). |
| 2d54825c, 201 | 564 | All tenants stalled, and then breached the cap. After two master failovers, HBase's crash procedure for a RegionServer failed with a `NullPointerException`, so its WAL was never split, and capture waited for that. Capture now waits 30 s. With the new agents, the stalled cluster recovered within 30 s. |
| 2d54825c with 28c498e2, 202 | 253, stopped | No finding. Stopped to free the machine. |
| fdc740d7 with the fixes for seeds 72, 73 and 201, 203 | 1,151, complete | No finding in 48 min. Of 355 backups, 251 were restored and checked, and 104 refused after a reported loss. The longest recovery took 172 s. Quota refusals still counted as restore attempts. |
| 5d2f4996, 204 | 1,044, complete | No finding in 46 min. It ran beside seed 203, at a load average of 110 to 340 on 32 cores. Neither reached the emptied spool of round 5. |
| 9dd1cd3d, 205, rounds of 3 min | 1,013, ended early | **Open.** Five rounds had no finding. After the sixth, the standbys were not current within 5 min, and the first tenant was reported as stalled while its backup advanced. Remote regions were still offline four minutes after the last fault, [probably in HBase's backoff](faults-seed-205.md#regions-that-stay-offline-for-four-minutes). HBase's WAL splits had failed for 90 s around that fault. No wrong row was found, but 99 restores were never attempted. |

## A master's listing proves no absence

The first guess for seed 72 was an empty namespace cache in the new master. HBase's source refutes it:
`TableNamespaceManager` fills the cache before the master answers.

The source shows another way. `FSUtils.BlackListDirFilter` and `FSTableDescriptors.get` swallow an
`IOException`, so a namespace's listing succeeds without each table whose HDFS call failed. A new master is
the most exposed, because it has cached no descriptor. The standby took such a listing for a lost table. At
the source, a full would have lacked the table, and a failback would have kept one that it must drop.

Listings now add the tables that have a state and a region in `hbase:meta`, where a failed read is an error.
A state alone would not do, because clusters keep orphaned ones. A stale read from a paused RegionServer could
also explain the run, so a loss of the standby now needs two reads, and its event names the evidence.

## A hold after its release

A repository rollback brings back the holds of its copy, and a hold is active for a third of each round. That
happened in seed 203. The campaign now repeats its releases, as the runbook tells operators to. Separately, a `release` without a hold
committed nothing, so the commit of a `hold` that had failed with an unknown outcome could still follow it.
Both commands now always commit, which takes that version. Ordering requests by time was rejected, because one
wrong clock would then block a hold. A request that a live server is still processing after its client has lost
the connection can still take effect later; `status` shows it.

## Restore attempts

In seed 201, 77 restore attempts failed, about half of them because the campaign had filled the repository. One
check failed six of its eight attempts, so a long run would fail by chance. An attempt that an injected quota
refuses no longer counts.
