# The fault campaign with seed 205, and related reruns

All ran on one machine of 32 cores that other work shared.

## The campaign

`bin/tallow bench faults --seed 205 --round 3m`

| build | load average | faults | outcome |
| --- | --- | --- | --- |
| e534715b | 20 to 191 | about 600, stopped for the fix | [A closed WAL invalidated a table](bug-closed-wal-invalidates-compacted-table.md). |
| 7bf36cb7 with that fix | 88 to 369 | 1,064 in 49 min, complete | Two findings from [a load that was compacted before its marker](bug-load-compacted-before-its-marker.md). No wrong result. It reached the emptied spool, and attempted every restore. |
| f5274308 with both fixes | 80 to 230 | over 547, stopped in round 4 | No finding. Stopped to free the machine. |
| a75b2f55 | 54 to 357 after the first three minutes, median 224 | 1,113 in 63 min, complete | No finding, and every restore was attempted. It was started once. |
| b473b993 | about 35 to 240 | 774, stopped in round 4 | [The source lost a row in a WAL with one replica](bug-single-replica-wal-loses-source-edits.md). All findings were that row. The campaign has not run with the fix. |

## The run on a75b2f55

Its seven rounds had two older repositories, an emptied one, an older spool and an emptied one. [The manual](../docs/fault-campaign.md#result) has the counts.

That build [could accept a late recovery](bug-campaign-accepts-late-recovery.md), so its log was judged by the strict rule afterwards, and passes.
The recoveries took 3, 123, 57, 207, 110, 127, 87, 46, 276, 87, 201, 58, 41, 3, 104 and 1 s. The three waits of the outage over the cap took under 89 s together, and the final `status --check` under two minutes.
The cause of the 276 s is unknown, because a run without a finding deletes the nodes' logs.

A reading of its losses showed one [needless gap of every tenant](bug-server-start-without-namenode-gap.md). The campaign accepts any `capture_loss` within 30 s of a dead source NameNode or a full spool, so it cannot find such a gap itself.
The other losses name a replaced store, a flipped bit, the outage over the cap, or a record that the spool could not take.

## Regions that stay offline for four minutes

One recovery of each of the first two runs was slow: 249 s and 311 s. The second exceeded the limit of 5 min, and was no finding only because the first status read that ended after the limit was current.

In both, a RegionServer reported a region's opening while the remote master failed over. `HRegionServer.reportRegionStateTransition` repeats a refused connection at once,
and counts each attempt. When the new master answers that it is not running yet, that count selects the largest backoff, 200 times `hbase.rpc.shortoperation.retry.pause.time`:

```
07:44:35,737 Failed report transition ... retry (#1734) after 200801ms delay (Master is coming online...).
```

The regions were `hbase:meta` and `hbase:namespace`, so the master could not initialize, and it polls them only once a minute by then. In the second run a standby then needed 70 s to reload, at a load of 250 to 300.
Tallow has no part in that wait. It is the likely cause of the [earlier stall with this seed](faults-storage-swaps.md#runs-of-1000-faults), whose logs are lost.
The dev cluster and the campaign keep HBase's default, because a shorter pause would ease their faults.

## Store swaps in the simulation

Two runs of 2,000 seeds, on different commits, had five failures. Three were bugs: [reordered writes](bug-lost-id-gap-reorders-writes.md), [a stall](bug-older-spool-stalls-recreated-namespace.md) and [an unrecorded cut](bug-rollback-after-commit-loses-cut-record.md). A third run, with the fixes and an exemption for the case below, had none.

In seeds 1470 and 1810, a replaced repository lacked a backfill part and no later log, so neither site could tell which store had lost it. The gap named both, under the cause `capture_loss`.
The runbook promises `repository_loss`, so a reviewer (a model) rejected the exemption, and the wrong cause [was fixed](bug-lost-backfill-blames-capture.md). `ExactRestoreJobs` accepts a failed job only if it started before the swap.

## Catch-up with counters

`tallow bench catch-up --shapes counter --systems net` ran twice with the outage of 80 s, at a load of 190 to 300. Both exited with code 0, after checking 45,742 and 45,778 rows.
They took 300 and 384 s, which is over the timeout of the [six undecided runs](catch-up-comparison.md#six-runs-with-a-shorter-outage). The one failure stays unexplained.

## Power loss without `hbase.wal.hsync`

Every process of a source site with one DataNode was killed, and the last 100 acknowledged rows were removed from the open WAL's replica. Other unsynced files were kept, unlike in a real power loss.

| the lost entries | result |
| --- | --- |
| were not captured | No event. The source, a restore and the standby all lacked them. |
| were captured | `capture_loss`, and a baseline 9 s later. All three were equal. |
| were captured and zeroed, and the WAL was then deleted | The same, after 8 s. |

Nothing records the first case, so only `hbase.wal.hsync` can prevent it.
