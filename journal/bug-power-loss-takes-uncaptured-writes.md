# A power loss took acknowledged writes without an event

- **Found by:** a developer (a model), with [truncated replicas](faults-seed-205.md#power-loss-without-hbasewalhsync).
- **Symptom:** Writes that were acknowledged, but neither on disk nor captured, were gone from the source and from every copy. There was no event, and the recovery point and the sync point passed them.
- **Cause:** By default HBase acknowledges a write once it is in the memory of the WAL's DataNodes. If its RegionServer dies too, no link has the file's length, and a file that ends early looks like an ordinary crash.
- **Fix:** A dead server's last WAL needs a trailer, or a DataNode of its pipeline that has run since the file was linked. Block recovery prefers such a replica to those of restarted DataNodes. Otherwise the server's tenants get a `capture_loss` gap.

| option | verdict |
| --- | --- |
| Force `hsync` | Every tenant's writes would wait for disks. |
| Record the synced length more often | It shortens the unprotected time and does not end it. |
| Ask for the replica's state, which shows a restart | Only until the lease recovery, which an aborting RegionServer or the NameNode may start first. |
| Compare each DataNode's uptime with the age of the file's link | Chosen. It works before and after the recovery, with a reader's block token, and both ages are durations, so no two clocks are compared. |

An agent alone would decide too late. After the recovery, the NameNode copies the block to DataNodes that have run for months, which would hide a power loss of the pipeline. And a rolling restart while the agents are down would look like one. So the plugin asks before it recovers the lease, and records a positive answer and the pipeline. The agent asks only without a positive answer, and only the recorded pipeline.

The gap first began at the resolved time, like any other. A site that lost power during an outage of its agents would then have lost all of that outage's cuts. The missing writes follow the last entry that survived, so the gap begins there. A stalled tenant normally reports a known loss at once, by a gap just after its sealed log. A site that is starting up stalls every tenant, so that would lose the same cuts; a lost tail is reported when the tenant reaches it.

With `hbase.wal.hsync`, a gap would be a needless re-baseline. A table or a mutation can override that setting, so such a server records each tenant that does, before the first such write is acknowledged. Only those tenants get the gap.

- **Cost:** Before each WAL split, about ten NameNode calls and one call to each DataNode, in parallel; up to 2 s if none that has kept running answers. With `hbase.wal.hsync`, one record for each server and overriding tenant.
- **Needless gaps:** A kill of a RegionServer and of all DataNodes of its WAL loses nothing, but looks the same from HDFS. So does a table with `FSYNC_WAL` on a server without `hbase.wal.hsync`.
- **Later changes:** [a lease that another process recovers first](bug-early-lease-recovery-hides-power-loss.md), [the start of the gap](bug-power-loss-gap-begins-at-opening.md), and [why a crash looks the same](bug-crash-looks-like-power-loss.md).
- **Tests:** `PowerLossIT`, `TailLossTest` and `TailLossSealingTest`.
