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
