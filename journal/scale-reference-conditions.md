# The reference conditions on separate machines

[Scale](scale-0.3.0.md) has the method and the figures. Every figure is one run, and the two releases
ran one after the other, not alternately.

| run | build | cluster |
| --- | --- | --- |
| 0.2.0 | 6d87944 | 32 + 24 RegionServers, 10 GB |
| 0.3.0 | c428a030; the weekly full and the idle restore on e87ab60 | the same |
| large | daemons 30d6462a, plugin d2c4c6ea, seed 12 | 120 + 40 RegionServers, 50 GB; [time series](data/reference.csv) |

The large run's daemons were restarted after the preload. The benchmark takes the maximum of the agents'
byte counters, so `link_bytes` in that file is valid only from second 1038.

## Targets

| target | measured | verdict and bottleneck |
| --- | --- | --- |
| age at most 20 s and lag at most 30 s during a full | 22.7 and 23.8 s on 120 RegionServers; 22.4 and 35.9 s on 32 | Age missed, in 4 of 180 samples. Sealing and capture intervals alone give 14 s, and the log alone reached 17.5 s. |
| HBase's recovery + 30 s through one fault | agent paused: 44 and 58 s; server paused: 25 and 44 s | Missed. The session timeout of 15 s adds to the usual 17 s before a successor starts. |
| 95% of plain TCP's 782 Mbps; 90% at 0.1% loss and above | 761 to 774 Mbps | Met by the transport; see [packet loss](link-packet-loss.md). |
| 0.44 link bytes per WAL byte | 0.441, against 0.439 | Unchanged. |
| catch-up within 1.1 times the link's bound | 101 s against 68 s | Missed. The link returned about 8 s after the clock had started, so it took 93 s; see [the comparison](catch-up-comparison.md). |
| weekly full at 1 GB/s | about 255 MB/s after the snapshot | Missed; see [parallel comparison](fulls-parallel-comparison.md). |
| restore at 1.2 GB/s, standby catch-up at 500 MB/s | 100 to 390 MB/s; 176 MB/s on one machine | Missed; see [purge cost](standby-purge-cost.md). |
| half the CPU | 11.8 cores against 11.2, with about 20% more full data per second; 13.2 in the large run | Missed. At 10 MB/s the cost did halve, from 3.95 to 2.08 cores, so the cost per byte dominates here; see [metadata calls](cost-metadata-calls.md). |
| 800 NameNode calls/s | 2,099 against 6,391; 2,411 in the large run | Missed. |
| a 500 GB table, checked | 50 GB | Not run. One tenant's preload at 128 MB/s left it six minutes behind, because one agent seals its log at 29 to 50 MB/s. |

Tenants' write latency was not measured on separate machines.

## Faults that these runs found

**Compaction exhausted the heap.** With a fan-in of 40, at least three servers died on 4b2e06f6. 799b485e fixed it.

**A silent DataNode re-baselined tables.** A WAL sync hangs for `dfs.client.socket-timeout`, 60 s, while its
batch holds the plugin's shared lock. A version delete behind it gave up after 30 s and proceeded without the
hook, which is a reported gap. Two tenants were re-baselined. The hook now throws `RegionTooBusyException`, as HBase
does at the same point for its own lock, and the client retries. A longer timeout was rejected, because it
only moves the limit. The fix has a cluster test, and has not run on separate machines.

**Capture waits for HDFS's lease recovery.** Three live RegionServers had their WAL on the silent DataNode. They
rolled after 60 s and accepted writes again, but block recovery of the old files did not finish until the address answered
again, seven minutes after the loss. HBase's split of the dead server's WAL waited just as long. Capture needs a rolled file's final
length, so it stalled the tenants of all four servers. The live three [no longer wait](capture-wal-lengths.md); that
has a cluster test, and has not run on separate machines.
