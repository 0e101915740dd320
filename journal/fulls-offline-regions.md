# Snapshots of tables with an offline region

## Problem

With one region unassigned, a full's snapshot never ended. HBase then cleaned no archived file anywhere: 3.2 GB
accumulated under a cap of 400 MB, and the status showed nothing. Each waiting snapshot also held one of the agent's slots
for five minutes.

In HBase 2.6.4, `SnapshotRegionProcedure` retries without limit and refuses an abort, and `SnapshotFileCache` deletes
nothing while `SnapshotManager` lists any procedure.

## Options

| option | verdict |
| --- | --- |
| Abort the procedure | Not possible, by reading. |
| Request the ZooKeeper variant, which fails instead of waiting | Rejected by reading: the master takes one at a time, and any region move fails it. A table of a thousand regions might never get one. |
| Check `hbase:meta` first | Chosen. It leaves the seconds between the check and the region's flush. |
| Let the plugin's cleaner unlist a waiting snapshot | Chosen for those seconds. The procedure stays, and ends when the region opens. |

## Found on the way

- Failed attempts counted as snapshot activity, so after 48 minutes they would have paused every tenant's snapshots for 12.
  Retries now check the regions outside the gate.
- A waiting full's size counted towards `full.admission-size`, so one of 4 GiB kept all larger fulls of its server queued.
  Agents now report such tenants in their polls.

## A region that is open only in the master's view

In the fault campaign a RegionServer did not serve a region for 3 minutes while the master had it `OPEN`. Its
`SnapshotRegionProcedure` retried about 900 times, logged "procedure event for 422 is null" and never ran again. That
blocked the cleaner and the table's later snapshots permanently, and no check for offline regions saw it.

| option | verdict |
| --- | --- |
| Unlist a snapshot by its cause | Replaced: each new cause is a new stall. The test is now that no child procedure was created or finished for 30 s. |
| Unlist it permanently | Replaced: the list also prevents splits, and a region procedure waits forever for a split parent. A snapshot is now unlisted for one cleaner pass at a time. A split that starts within such a pass is still possible. |
| Retry through `remoteCallFailed` alone | Insufficient, by reading. `complete` wakes the procedure before it clears `event`, so it can clear the retry's event, and every later call is then dropped. |
| Enqueue the procedure directly | Chosen as the second step, when `remoteCallFailed` had no effect. As the first step it could race with a reply and enqueue the procedure twice. |
| Ask each of the table's RegionServers for its regions before a snapshot | Chosen, at one call per server. Status names the region, and no snapshots accumulate behind the first. |
