# Speed at full size with format 6

## Questions

[The earlier runs](scale-time-breakdown.md) were single runs of two builds on unlike machines. One machine has no HDFS replicas, no slow host and no 36 pairs of daemons, so only separate machines answer these:

1. Where does the worst tenant's age arise today, with 120 RegionServers, three replicas and a full in flight? What does one slow agent or server add?
2. What saturates first with 4,000 tenants and their standbys?
3. What do the changes gain over release 0.5.0 on the same machines?

The smallest cluster has the 120 source RegionServers of the first question, six agents, six servers, and 48 remote RegionServers for the standbys.

## Runs

[Scale](../docs/scale.md#method) has the method. Both builds had their own HBase, HDFS and data on the same machines, and only one had daemons and traffic at a time.
A run has 60 s beside repeated fulls, 40 s with one agent stopped for 200 ms of every 300, 25 s without a fault, and 40 s with one server stopped likewise. It begins 45 s after the daemons' start, or follows another run.

**The hosts took 9 to 17% of the daemons' CPU time on average, and up to 64% from one for a minute.** One server also took over half a minute to start, at 85% of its cores, so its processor was probably slower. That noise is as large as the gains.

Ages are in seconds: the median tenant's typical one, then the worst tenant's typical and greatest. With 25 to 100 samples, the greatest is also the 99th percentile. Rows are in the order of the runs.

| build | daemons | beside a full | slow agent | slow server |
| --- | --- | --- | --- | --- |
| target | | worst 2.2, 4 | worst 10 | worst 10 |
| 0.5.0 | new | 2.1; 8.5, 22 | 8.7; 22, 29 | 3.1; 13, 22 |
| b6c28268, rejected | new | 3.3; 11, 25 | 17; 34, 48 | 12; 46, 61 |
| 0.5.0 | new | 3.9; 11, 20 | 7.4; 15, 25 | 3.3; 10, 16 |
| ecfb82b3, rejected | new | began with a backlog | 4.0; 24, 28 | 2.6; 56, 76 |
| 65999390 | new | 2.3; 11, 43 | 3.2; 11, 21 | 2.9; 12, 18 |
| 65999390 | running | 2.1; 4.5, 8.9 | 10; 23, 34 | 3.1; 19, 53 |
| 0.5.0 | new | 7.2; 26, 48 | 14; 29, 37 | 4.0; 16, 23 |
| 0.5.0 | running | 1.9; 6.9, 17 | 13; 19, 34 | 2.9; 34, 56 |
| 65999390 | new | 2.0; 5.4, see below | 2.4; 5.0, 10 | 1.8; 9.1, 12 |
| 65999390 | running | 1.9; 4.2, 20 | 1.8; 5.6, 14 | 2.4; 7.1, 12 |

- **Every target is missed.** The slow agent is the clearest gain: three runs of four are better than every run of 0.5.0. In the fourth, two other agents' hosts lost about half their CPU time too. The other ranges overlap.
- The final build and 0.5.0 did not alternate run by run, because two runs went to the rejected builds. Its plugin was that of 2440d325.
- The ninth run's daemons started late, and some tenants had not caught up when it began: 524 s, mostly the time for which the daemons were stopped.
- The remote disks were about 90% full in the last runs of 0.5.0, whose data was then deleted, unchecked.
- Fulls took 105 to 162 s against 78 to 100 s. The table grew more in the new build's runs, so the cost of yielding to frames is not known.
- With the new build, 120 standbys at their own sync points and 8 restores of sampled recovery points had no wrong row in 52 million. The busiest tenant was not among them.

## Where the time goes

The last run of each build, beside a full. Times are in ms, and an age counts from the end of the pass's range. [The limit](scale-time-breakdown.md#the-table) of the worst age is still 1.1 s.
With six machines, the fifth stands for 90%. Each machine's figure is its median.

| phase | half of the machines, the fifth, the last | one request: typical, slowest 1% | the same with 0.5.0 |
| --- | --- | --- | --- |
| sample 20 RegionServers | 58, 94, 103 | 71, 368 | 59, 290 |
| read their WALs | 96, 161, 167 | 112, 755 | 118, 920 |
| commit the pass | 116, 157, 170 | 135, 492 | 115, 459 |
| age when the seal starts | 728, 816, 825 | 757, 3,591 | 800, 5,586 |
| age at sending | 843, 914, 924 | 862, 3,785 | 887, 5,683 |
| age at the server | 1,071, 1,100, 1,109 | 1,031, 5,966 | 1,070, 7,162 |
| group commit | 282, 348, 489 | 311, 1,304 | 193, 791 |
| age at the receipt | 1,777, 1,811, 1,813 | 1,762, 5,988 | 1,712, 8,703 |
| the standby's step | 161, 190, 260 | 185, 820 | 158, 956 |

**The typical frame gained nothing.** A group commit takes longer than in 0.5.0: it writes the pack twice, and its time now includes the wait for an overlapping one. There were 44% more of them. The agents sent 0.16% of their segments again instead of 0.62%.

| machines, from `/proc/stat` and `/proc/diskstats` | computing | sending | disk busy | waiting for the host's CPU | idle |
| --- | --- | --- | --- | --- | --- |
| agents | 23% | 17% | 0% | 15% | 45% |
| servers | 22% | 14% | 0.5% | 17% | 47% |
| source RegionServers and DataNodes | 10% | 11% | 0.8% | 13% | 66% |
| remote RegionServers and DataNodes | 13% | 14% | 6% | 15% | 57% |

Sending is all CPU time outside the Java processes, mostly the tunnels'.

**The last were last because of their hosts.** The three agents with the longest passes had lost 25 to 29% of their CPU time, and the server with the longest commits 36%. The worst tenant was one of the seven busiest in 30 to 68% of the samples.

## What only the full size showed

| finding | change | its own effect |
| --- | --- | --- |
| Every move of a shard, and every return, stopped all tenants for 12 to 25 s. The new owner replayed each held batch's 20 streams one after another, and ran no pass meanwhile. On one machine a read costs no round trip. | It leaves the batches with the former owner, fetches them if they get old, and replays streams concurrently. Agents at 0.6 to 0.75 of the speed stay. | Beside a slow agent, the median tenant went from 17 s to 4.0 s with the fetch alone, and to 1.8 to 3.2 s with all of it. |
| Servers at 50 to 66% of the speed left and returned every half minute. The tenants of a returning one stalled for 20 s, and two were out at once. | A server leaves only below 0.2. | Beside a slow server, the worst tenant went from 46 and 56 s to 7 to 19 s. |
| On slow hosts, the commonest busy stack pinged every DataNode, and the next waited to commit a full's chunks. | [Pings](bug-slow-call-pings-every-datanode.md), [chunks](bug-slowest-server-loses-chunk-commits.md) | Not measured alone. |

The other changes' own gains were measured on one loaded machine: [agents](speed-slow-agent.md), [passes](speed-passes.md), [the link](speed-link.md), [group commits](speed-group-commit.md) and [the standby](speed-standby-steps.md).

## What stands in the way

| figure | obstacle | measurement | next step |
| --- | --- | --- | --- |
| worst age of 2.2 s | Each frame waits for the slowest of 120 samples and reads, and of six commits. | A pass's phases sum to 0.32 s, but the seal starts at 0.76 s, and at 3.6 s in the slowest 1%. | Hedge samples and reads; let a late stream delay only its tenants. |
| the same | The wait for a group commit, and the commit. | 0.73 s from arrival to receipt, of which 0.31 s is the commit. | Append to an open file. |
| p99 of 4 s | A frame without a receipt in 5 s goes through the spool. | Such segments were 5.5 s old at their receipt, and 29 s in the slowest 1%. | Keep a late tenant on frames. |
| 10 s beside a slow agent | Detection takes 4 to 5 s, and only two of six agents may leave. | The slowed agent left after 5 s in the last two runs. | Repeat a late pass. |
| 10 s beside a slow server | Moving tenants between running servers is slow. By reading, `TailAttacher` closes tails in one log after another, and asks a log's writer only after losing a race to it. | 20 s after a return, with twice as many frames sent as sealed. Not traced further. | Ask all writers first, at once; then raise the threshold. |
| catch-up in 1.1 times the bound | The few busiest tenants end last. | After 50 s without the link, the median tenant was current in 9 s, 90% in 16 s, and all under 10 s in 51 s. The bound is about 28 s, so the ratio is **1.8**, against 1.4 on other machines with 0.5.0. One run. The worst standby was still 92 s behind after 69 s. | Measure the link's rate in each second. |
| 400 MB/s from 4,000 tenants | **Not measured.** | See below. | Steadier hosts, and tenants created beforehand. |

## 4,000 tenants

A second cluster had the same daemons, 20 source and 28 remote RegionServers of four cores, and no limit on the link.

- Its source master's host lost 52% of its CPU time. After 17 minutes HBase had created 3,600 tables, and no standby existed, so the attempt was abandoned.
- While 64 clients created namespaces, capture stalled for all tenants. The journal's read waited over 20 s for the master's answers about namespace settings, and the agents' first fulls kept the NameNode busy. Creation was about four times faster without agents. This is open, without a test.
- With 600 tenants, the writers reached only 90 to 130 MB/s, whatever their target. One shard's samples took 1.4 s, and one server's host lost 60%. The median tenant was 6 to 13 s old and the worst 20 to 43 s, without growing. Release 0.5.0 was not run there.
- All 600 standbys at their own sync points, and 32 restores, had no wrong row in 27 million.
- A seal that reads a held slice just after its spill gets zeros, logs a failed checksum and runs again. That causes no gap, but the message says "corrupt".

## One quiet machine

The reference benchmark with `--steady 20s` and its files in memory, alternately. All six runs were valid, and each checked 13 million rows without a wrong one. The first run of 0.5.0 waited 550 s for its host's CPUs, the others 4 to 6 s.

| | target | 0.5.0 | 65999390 |
| --- | --- | --- | --- |
| worst age, s: median | | 1.60, 1.17, 1.21 | 1.15, 1.24, 1.19 |
| worst age, s: p99 | 2 | 4.08, 1.86, 3.46 | 2.27, 2.23, 2.32 |
| worst lag, s: p99 | | 10.9, 10.7, 4.3 | 2.6, 2.6, 3.0 |
| core-s/GB: daemons | | 65, 52, 55 | 64, 66, 62 |
| core-s/GB: standby | 50 | 71, 75, 64 | 82, 78, 64 |
| added NameNode calls/s | | 577, 426, 582 | 506, 520, 512 |

Both targets are missed. The standby's lag gained, and **the daemons take about a sixth more CPU time** than in the two undisturbed runs of 0.5.0. [The standby's profile](speed-standby-steps.md) shows what its cost consists of.
The p99 of 13 to 20 s that 8d3cbf61 had there did not return. Its cause is unknown: that build had the serial replay, and its files were on disk.
