# Where the time goes at full size

## Questions

One machine holds three RegionServers a site, no HDFS replicas and a table of a few GB. Only separate machines answer these:

1. Where does a recovery point's age arise with 120 RegionServers, three replicas, a full link and a full in flight?
2. What saturates first with 4,000 tenants, and does throughput grow with the number of daemons?
3. Do the targets hold with a table of 500 GB in 2,000 regions, and when a host is really lost?

The smallest cluster has the 120 source RegionServers of the first question, and as many remote ones as the standby's load and the disks need.

## Runs

[Scale](../docs/scale.md) has the method and the second run's results. **Each figure is one observation.**

| | build | cores of a daemon | remote RegionServers; replicas | largest table | CPU time that the hosts took from the daemons |
| --- | --- | --- | --- | --- | --- |
| run 1 | 2f842f2c with the [fix of a collapse](bug-datanode-calls-spin.md) in the agents | 4 | 60; 3 | 100 GB | 2 to 3% |
| run 2 | 42776a19 | 8 | 110; 2 | 500 GB | 16 to 24%, and up to 69% from one |

Run 2 has the tuning that run 1's profiles led to, but on much worse machines, three of which vanished unplanned. **The two runs do not compare the builds.**

## The table

400 tenants write 83 MB/s from 120 RegionServers, while a first full fills the link of 800 Mbps. Each run has 55 s of samples.

| | limit | run 1 | run 2 | how the limit is counted |
| --- | --- | --- | --- | --- |
| worst tenant's age: typical, maximum | 1.1 s | 6.9, 15 s | 10, 21 s | 750 ms between passes; 275 ms for a pass's 27 MB on the link; 30 ms one way; about 20 round trips of 2 ms to sample, read and commit twice |
| the same without the full | 1.1 s | 3.0, 4.3 s | 4.3, 9.8 s | |
| median tenant's age, with the full | 0.7 s | 1.5 s | 3.0 s | half the interval instead of all |
| catch-up after 78 s | 39 s | | 55 s | 2.5 GB over the 64 MB/s that the live log leaves |
| first full of 504 GB, with no limit on the link | 160 s | | 918 s | the measured 30 core-s/GB on the daemons' 96 cores |

A pass has these phases. Times are in ms, and an age counts from the end of the pass's range. With six machines, the fifth stands for 90%. Each machine's figure is its median.

| phase | run 2: half of the machines, the fifth, the last | one request: typical, slowest 1% | the same in run 1 |
| --- | --- | --- | --- |
| sample 20 RegionServers | 92, 96, 147 | 92, 396 | 41, 212 |
| read their WALs | 150, 159, 281 | 129, 726 | 61, 218 |
| commit the pass | 169, 175, 213 | 165, 597 | 86, 195 |
| age when all shards have committed, and the seal starts | 1,163, 1,229, 1,279 | 1,194, 3,109 | 420, 1,098 |
| age at sending | 1,299, 1,371, 1,476 | 1,348, 3,961 | 566, 2,360 |
| age at the server | 1,563, 1,797, 1,861 | 1,629, 4,918 | 694, 2,342 |
| group commit | 268, 373, 440 | 264, 1,880 | 195, 777 |
| age at the receipt | 2,435, 2,634, 2,678 | 2,508, 9,637 | 1,482, 3,971 |
| the standby's step | 470, 561, 631 | 521, 1,872 | 90, 386 |

| job of run 2 | half | 90% | last |
| --- | --- | --- | --- |
| tenants under 10 s after the outage | 8 s | 28 s | 55 s |
| agents that had sent their part of the first full; five were recorded | 845 s | 858 s, the fourth | 884 s; the full was complete at 918 s |

The machines' time in run 2, from `/proc/stat` and `/proc/diskstats`. It covers the whole period, since passes overlap and have no common 90% point. Sending is all CPU time outside the Java processes, mostly the tunnels'.

| | computing | sending | disk busy | waiting for the host's CPU | idle |
| --- | --- | --- | --- | --- | --- |
| agents | 14% | 13% | 0.2% | 17% | 57% |
| servers | 23% | 10% | 2% | 24% | 44% |
| source RegionServers and DataNodes | 10% | 11% | 1% | 13% | 65% |
| remote RegionServers and DataNodes | 10% | 11% | 2% | 12% | 67% |

**The machines mostly wait.** In run 1's wall-clock profile, an agent had about 14 threads that waited for replies over the link, 8 for the full's send buffer, 2 for HDFS, 0.8 for other agents and 0.4 for samples.
A server's threads waited mostly for HDFS to close a file, and then for the standby's RegionServers. The CPU profiles are flat: no method of Tallow has over 4%.

### Why the last were last

- **The worst tenant has more work.** It was one of the seven busiest in about 90% of the samples. Its frames are megabytes, and the full shrinks the connections' windows: in run 1 to 10 to 80 packets, with about 1% of the bytes sent again.
  The emulator's queue for each machine causes much of that. With only `link.bandwidth` as the limit, most windows were 100 to 280 packets.
- **All others wait for the slowest shard.** A pass's three phases take 0.4 s, but the seal starts at 1.2 s. The last machine in all three had lost 42% of its CPU time to its host.
- **The largest tenant was last after the outage** by design: smaller backlogs go first.
- **The last agent of the full** sent alone for 26 s. It was among those that lost most CPU time; its ranges were not examined.

## What stands in the way

| | obstacle | measurement | next step |
| --- | --- | --- | --- |
| 1 | A slow but live agent keeps its shard, and every tenant waits for it. | One agent lost 57% of its CPU time, and its reads took 5 s, the others' 0.1 to 0.2 s. The median tenant aged 20 s and the worst 75 s. The same happened ten minutes earlier with another agent. | Move a shard whose passes take several times the others'. |
| 2 | Two commits to HDFS, and the wait for the previous group commit, are in every frame's path. | In run 1 without the full, 550 of a receipt's 950 ms came after the arrival. | Append to an open file, not one file a commit. |
| 3 | Batches that overflow the agents' memory go through HDFS, which is slower still. | From 164 to 330 MB/s, a pass's read rose from 63 ms to 1.5 to 1.9 s on three shards, at 1.5 of 4 cores. | 22c7e389 frees batches sooner; it is not measured at that rate. |
| 4 | One slow HDFS call pings every DataNode, and an overloaded process then suspects healthy ones. | 6 to 15% of an agent's CPU time at 330 MB/s; up to 1,300 false suspicions in one server. | Ping only the call's replicas. |
| 5 | A server builds one pack at a time, and reads its runs serially. | 0.42 GB/s for the first full, with 6 to 24 threads a server at that semaphore. The weekly full waited there too, partly because its baseline had been stored unpacked. | Stream packs. |
| 6 | All servers commit a full's chunks to one log, and the slowest loses every race. | One server held 63 calls, and the full fell to 0.1 GB/s until it was stopped. | Let the owner commit. |
| 7 | A standby's step divides its work by bytes. | One share of a step with 358,000 scattered updates ran on one thread for ten minutes, and then failed on an unreadable file. | Count regions too. |
| 8 | HBase's master runs a table's region procedures under one monitor, `RootProcedureState`. | It closed 36 and opened 23 regions a second, so 2,000 take 56 and 85 s. That exceeds the targets for a switchover and a clone. | Reopen without the master. |

## Faults that the runs found

Fixed:

- [Calls to DataNodes spin](bug-datanode-calls-spin.md).
- **New tenants delayed all others.** The master's journal was read one file and one namespace at a time. At 15 new namespaces a second, the median tenant was 70 s behind. With concurrent reads it was at 5 s within two minutes, but the creations had also ended by then, so the gain alone is not known.
  The busiest tenants took almost four more minutes. The journal's files are still deleted one at a time, inside the pass.
- `DataNodeMonitor.listSuspects` failed when the suspects changed meanwhile, and so failed a write, which was repeated.

Open, each seen once and **without a test**:

- Two minutes after a server's host was destroyed, two standbys were reloaded because "the repository was replaced by a copy that is older than the standby". It had not been. Both were correct afterwards. The cause is unknown.
- `status` named a standby's first error, a timeout of one host, for 14 minutes after that host answered again.
- The first switchover on the cluster stayed in `preparing`: capture at the remote site did not report the tenant. Servers were reading catalogs in `remote-capture`, which visits all 400 tenants serially; that is a guess. All 56,932 writes meanwhile were at both sites.
- In one of five runs of `bench switchover` on a machine of its own, an agent exited. Its log was lost. Other runs there failed because the ports were in the ephemeral range.

## Mistakes, and what is not measured

- Run 1's remote RegionServers aborted with 14 GB free on each disk: the NameNode counted 60 scheduled blocks of 256 MB against each. So the 4,000 tenants ran without standbys, and nothing in run 1 was checked.
- Two replicas saved disk in run 2, and two lost hosts then took blocks of the large table's full. Its standby also had an unreadable file, and never became current. It was 25 minutes behind, and had 9,496 violations against the final record. It was not compared with the record at its own sync point.
- Eight-core machines lost far more CPU time to their hosts than four-core ones did.
- `dev up` waits for all RegionServers, so it blocked for five minutes on a replaced host. `dev start` does not.
- Not measured: `tenfold`'s 833 MB/s; whether throughput is linear in the daemons; the `compressed` and `scaled` profiles; 20 undisturbed minutes of `tamsin`; a whole weekly full, restore, switchover or promotion of 500 GB; a switchover of 2,000 regions, which timed out after the minute that the benchmark then allowed.
