# A WAL with one replica lost an acknowledged row at the source

- **Found by:** the fault campaign with seed 205, on b473b993; a developer (a model) traced and reproduced it.
- **Symptom:** One acknowledged row was missing in every later restore, in new fulls and in the standby, without a gap. The source lacked it too, so the copies matched the source, and the checker was right.
- **Cause:** Stock HBase 2.6.4 keeps a DataNode out of new WALs for six hours after one refused connection or slow acknowledgement, up to three of them, and accepts a WAL with one replica. On three DataNodes, two restarts that are minutes apart leave one. A DataNode that is killed between a packet's data and its checksum discards the last partial chunk of 512 bytes at its restart, with the acknowledged entries in it. Capture had not read the entry, so nothing recorded it.
- **Fix:** At both sites, the plugin's `DataNodeExclusion` sets the default of `hbase.regionserver.async.wal.max.exclude.datanode.count` to 0. A failed DataNode is then excluded only from the WAL file whose creation it failed. A count of 1 was rejected: a roll during the next outage would again get one replica.
- **Cost:** WALs no longer avoid a slow DataNode, and a roll can wait one socket timeout for a silent one until the NameNode marks it stale. A site with spare DataNodes can set the property.
- **Not covered:** A WAL that is created while only one DataNode is reachable has one replica until the next roll. If HDFS loses entries that capture has read, the tenant gets a gap; otherwise the source and its copies both lack them, as after a [power loss](faults-seed-205.md#power-loss-without-hbasewalhsync). The master's own WAL keeps HBase's default.
- **Test:** `DataNodeExclusionTest`, which failed before for both sites.

## Evidence

| time | event |
| --- | --- |
| 15:52:12, 15:53:06 | The RegionServer excludes DataNodes 2 and 1, each after a connect error. |
| 15:57:30 | Its WAL rolls, and the NameNode allocates the block on DataNode 3 alone. Of the run's first 94 WAL blocks at the source, 15 had one replica and 42 had two. |
| 15:57:54.117 | The batch with the row begins. |
| 15:57:54.131 | Fault 149 kills DataNode 3. The next roll finds all three excluded, and the RegionServer aborts. |
| 15:58:04 | The region closes with 51,590 bytes in its MemStore. |
| 15:58:09 | Block recovery finds 421,888 bytes, which is exactly 824 chunks. |
| 15:58:38 | The split logs `EOF from ...; continuing` and `corrupted=false`. |
| 15:58:50 | The region replays up to sequence id 891, and flushes 51,130 bytes. The difference of 460 bytes is the size of the row's ten cells. |

The replica was deleted before anyone read it, so the discarded chunk is inferred from its length.

## Reproduction

Each site had three DataNodes. Two were restarted in turn, each during a WAL roll, and the WAL rolled again with all three running.
After more writes, the RegionServer and the third DataNode were killed, and one byte was appended to that replica, as a kill before the checksum leaves it.

| count | replicas | source | standby |
| --- | --- | --- | --- |
| 3, HBase's default | 1 | 194 of 200 acknowledged rows; `capture_loss`, because capture had read them | 50 of 100 rows; `standby_data_loss` and a re-baseline |
| 0 | 3 | 200 rows, no event | every row, no event |
