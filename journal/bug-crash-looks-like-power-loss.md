# A crash of a WAL's writer and all its DataNodes looks like a power loss

- **Found by:** the [fault campaign](faults-live-log.md#seed-702), three times with seed 702.
- **Symptom:** Every tenant of the RegionServer gets a gap and a baseline, although no write is known to be missing.

## No evidence covers it

Take two histories that are equal until a client sends write W, after the last sample. In the first, the RegionServer and the DataNodes are killed before W arrives.
In the second, W is acknowledged from the DataNodes' memory, and their hosts lose it in a power loss. An `hflush` does not call the NameNode, so only the ended processes and the client saw W.
Afterwards the replicas, their checksums, the NameNode, ZooKeeper, the spool and the plugin's markers can be equal in both. Any rule that reads them gives both the same answer, and the second needs the gap.
To differ, an acknowledgment would have to wait for a disk or for a surviving process. That is `hbase.wal.hsync`, which already removes the gap.

| other evidence | verdict |
| --- | --- |
| The host's boot id or uptime | HDFS does not report it, and Tallow need not run on a DataNode's host. It also proves too little: a volume that is detached or mounted again drops unsynced writes without a reboot, as the power losses of our tests do. |
| The same, if it were available | With the `filesystem` WAL provider, even a crash can lose W. In `BlockReceiver.receivePacket`, a DataNode that is not last in the pipeline queues its acknowledgment before it writes the packet, and recovery takes the shortest of the restarted replicas. |
| The file ends with a whole entry, or has the last sampled length | True in both histories. |
| A running DataNode's length, read after the writer's death | It counts only after the fencing, when the plugin already asks. Before that, a silent writer may resume. |

## What changed

- **A slow survivor is no power loss.** If one DataNode had restarted and another did not answer within 2 s, an agent reported the gap at once. It now asks again for 30 s, during which the server's tenants wait. Test: `PowerLossIT.pauseOfTheOnlyDataNodeThatKeptRunningLeavesNoGap`.
- **The campaign's check is exact.** It reads each open WAL's pipeline from the NameNode every second. It accepts this one event only if it has itself ended every DataNode of that pipeline between the WAL's creation and the event, and counts it. A WAL that it never sampled needs all DataNodes of its site. Test: `WalPipelinesTest`.
