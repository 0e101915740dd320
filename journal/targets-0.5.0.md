# The targets of release 0.5.0

No target is met under all its conditions, which are 400 tenants at 300 GB/h, a link of 800 Mbps and, for most, a table of 500 GB.
"One machine" has a table of 1 GB and three RegionServers a site. "At scale" is [one run](scale-time-breakdown.md) with 120 RegionServers and 500 GB, on hosts that took 10 to 24% of the CPU time.

| | target | result | figure | what stands in the way |
| --- | --- | --- | --- | --- |
| T1 | worst age: p99 of 2 s, at most 4; lag 1 s more | missed | [One machine](live-log-results.md): p99 of 1.87, 1.96 and 2.84 s, and lags of 2.43, 2.47 and 3.25 s; release 0.4.0 has 14 to 16 s. At scale: typically 8 to 10 s beside a full | The interval and two commits to HDFS take 1.45 s. Every tenant waits for the slowest shard |
| T2 | worst age of 10 s through the loss of any host | missed | [One machine](failures-results.md), one run at 12 or 40 MB/s: at most 5.0 s for each role, 9.7 s for a silent host, and 28.9 s at its return. At scale: 45 s | Not found for the return. A slow agent is never replaced |
| T3 | 20 core-s/GB in the daemons, 40 at the standby | missed | 52 to 56 and 62 to 79; release 0.4.0 has 53 to 59 and 42 to 50. No run reached a steady state | The profiles of [agents](live-log-peaks.md) and [servers](live-log-servers.md) are flat. The standby's rise is probably from its early flushes, and was not profiled |
| T4 | 4,000 tenants at 833 MB/s, age of 5 s | missed | 164 MB/s held, at 4.9 s, and 330 did not. The standby was down, and nothing was checked | Batches overflow the agents' memory into HDFS |
| T5 | 300 added NameNode calls a second | missed | 541 to 648; release 0.4.0 has 1,290. Requests to S3 are not measured | Each pass of each shard is a file that every agent reads |
| T6 | 400 days: 512 MB; restart in 15 s; commands in 2 s | heap met; times missed | [163 MB](live-log-catalog-memory.md). At a load average of 200 to 320: 41 to 67 s, and 2.5 to 11 s | The restart takes 55 s of CPU time. No idle machine was timed |
| T7 | live link bytes of 1.02 times the release's | met on one machine | 0.429 to 0.432, against 0.426 to 0.435. The `scaled` profile, a backlog and loss are not measured | |
| T8 | catch-up in 1.1 times its bound | missed | At scale: 55 s against 39. [Queues and counters](catch-up-net-changes.md) are fresh after 5% of their backlog | A standby waits for its tenant's backfill |
| T9 | a full stores its changes; 16 core-s/GB; 2 GB/s | storage and CPU time met at 4 GB; rate missed | 12 MB for 4 GB, and 13 to 14 core-s/GB. At scale: 0.14 to 0.39 GB/s | A server builds one pack at a time, and all commit to one log |
| T10 | recent restores in 10 s; older ones at 2 GB/s | missed | [Clones](restore-clones.md): 28 to 54 s at a load average of 270 to 580, and 23 and 136 s at scale. From the repository: 165 MB/s beside a full | A clone passes over its regions three times, and one server applies its log |
| T11 | a switchover stops writes for 5 s; 30 s with 2,000 regions | missed; no write was lost | [Medians of 7.8 and 9.8 s](either-site-downtime.md) with 48 regions; minutes with 2,000 | HBase's master closes 36 and opens 23 regions a second |
| T12 | a promotion as fast; 400 tenants in 60 s | missed | 3.0 to 7.6 s with 48 regions; 68 and 94 s for 400 tenants | Not examined |
| T13 | tenants' throughput within 3% | not measured on separate machines | [8 to 46% less](live-log-peaks.md) with Tallow on the RegionServer's machine | Shared cores and one DataNode |

Not run on this release: tuned HBase replication, the `compressed` and `scaled` profiles, `tenfold` at its rate, and [a fault campaign to its end](faults-live-log.md).
