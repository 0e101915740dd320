# The live log's results

## Third measurement

42776a19, with the changes for the [peaks](live-log-peaks.md) and for the [servers](live-log-servers.md), against 0827f16c. The [method](#method) is the first measurement's. Both builds ran under the harness of 42776a19, so both had its JVM options, with huge pages.
Before the first run, the machine's memory was touched and a cluster was started once; no run then came near its timeout.

**The worst tenant's age is 1.1 to 1.2 s at its median. Two runs of three meet the targets for the p99 of age and lag, and all meet those for the maximum. Agents and servers cost what the release does, and the standby's RegionServers about a third more.**

All six runs were valid, at 83.0 to 83.6 MB/s. Each restored two points and compared all 400 standbys, 14.9 to 15.0 million rows, with none wrong and no event.

| build | CPU wait, s | age, s: median, p99, max, bound | lag, s: median, p99, max, bound | core-s/GB: daemons | standby | added calls/s | link bytes per WAL byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0827f16c | 34 | 11.8, 13.9, 13.9, 15.1 | 12.9, 16.0, 16.0, 17.2 | 59.1 | 50.3 | 1,282 | 0.4258 |
| 42776a19 | 5 | 1.22, 1.87, 1.89, 2.39 | 1.77, 2.43, 2.53, 3.05 | 55.9 | 63.5 | 616 | 0.4302 |
| 0827f16c | 5 | 11.2, 13.9, 13.9, 15.4 | 12.2, 15.0, 15.0, 16.2 | 55.9 | 46.7 | 1,297 | 0.4326 |
| 42776a19 | 2 | 1.11, 1.96, 2.00, 2.49 | 1.68, 2.47, 2.75, 3.24 | 55.8 | 79.1 | 648 | 0.4293 |
| 0827f16c | 5 | 11.9, 15.8, 15.8, 17.2 | 13.1, 17.0, 17.0, 18.4 | 53.0 | 42.2 | 1,296 | 0.4352 |
| 42776a19 | 3 | 1.17, 2.84, 3.25, 3.72 | 1.70, 3.25, 3.65, 4.14 | 51.7 | 61.8 | 541 | 0.4316 |

| build | calls/s, log alone: source, remote | beside the full | cores, log alone: agents, servers, standby | beside the full | link goodput |
| --- | --- | --- | --- | --- | --- |
| 0827f16c | 441, 949 | 595, 1,109 | 2.44, 2.48, 4.19 | 3.33, 2.67, 3.73 | 64% |
| 42776a19 | 306, 418 | 496, 673 | 2.17, 2.49, 5.29 | 3.53, 3.16, 4.18 | 74% |
| 0827f16c | 458, 947 | 604, 1,126 | 2.30, 2.36, 3.89 | 3.32, 2.70, 4.17 | 65% |
| 42776a19 | 307, 449 | 503, 719 | 2.13, 2.51, 6.59 | 3.33, 2.99, 4.40 | 72% |
| 0827f16c | 456, 948 | 591, 1,138 | 2.18, 2.24, 3.52 | 3.27, 2.66, 4.11 | 61% |
| 42776a19 | 296, 353 | 505, 676 | 2.13, 2.16, 5.14 | 3.51, 3.07, 4.44 | 75% |

| stage beside the full, ms: median, p99 | first run | second run | third run |
| --- | --- | --- | --- |
| age at the seal | 231, 714 | 223, 613 | 225, 837 |
| age at sending | 264, 801 | 248, 643 | 251, 935 |
| age at the server | 403, 1,208 | 396, 1,241 | 386, 1,204 |
| group commit | 52, 249 | 41, 131 | 44, 133 |
| age at the receipt | 722, 1,230 | 697, 1,232 | 699, 1,672 |
| a standby's step | 104, 376 | 92, 432 | 91, 374 |
| its record | 355, 796 | 255, 858 | 244, 793 |

### What stands in the way

| target | result | obstacle |
| --- | --- | --- |
| age: p99 of 2 s, at most 4 | p99 missed once, with 2.84 s | The pass interval and the median receipt take 1.45 s, so any pause of half a second exceeds it. In that run a frame was already over 2 s old at its sending. The cause was not recorded. |
| lag: p99 of 3 s, at most 5 | p99 missed in the same run, with 3.25 s | It follows the age by 0.4 to 0.6 s. |
| 20 core-s/GB in agents and servers | 52 to 56 | The servers fell from 37 to between 26 and 30. The release fell too, from 62 to 56 in all, so some of that is the JVM options or the host. The [profile](live-log-servers.md#evidence) is flat. The two encodings, their decodings and the compiler would exceed the target by themselves. |
| 40 core-s/GB in the standby | 62 to 79, **worse** than the 54 to 63 before | Every cell enters a MemStore's skip list. The rise is only in the period of log alone; beside the full it is 50 to 53, against the release's 45 to 50. The early flushes probably moved the first flushes, and their compilation, into those 36 s. That was not profiled, and the standby's new snapshots are another candidate. |
| 300 added NameNode calls/s | 541 to 648, against 538 to 568 before | Beside the full, three servers made 9.5 to 11.5 group commits a second, of about 15 calls each (counted in the code), where the budget has four commits. The remote figure also has the standby's own flushes, which the control lacks. The source adds about 200. |
| link bytes within 2% | met: 1.010, 0.992 and 0.992 of the release's | |

**Tuned replication was not measured at this load.** Its one run, the cluster that was started before the others, had not finished its setup of 400 tenants after 200 s. The [limits of the first measurement](#what-these-runs-do-not-show) still apply.

## Second measurement

92521fbf, with [held batches](live-log-passes.md) and the [shorter path of a frame](live-log-stages.md), against 0827f16c. The [method](#method) is the first measurement's, except that both builds ran under the harness of 92521fbf, whose RegionServers use G1.

**The worst tenant's age is 1.4 to 1.8 s at its median and 3.4 to 3.7 s at its p99. The standby's p99 fell from 25 s to under 5 s. CPU time is above the release's.**

**Each build's first run gave no figures.** Both were still before the fulls when the command's limit of 370 s ended them; the other runs took 282 to 306 s in all. Their logs were not kept, so the cause is unknown.
The other four were valid: each restored two points and compared all 400 standbys, 14.9 to 15.0 million rows, with none wrong and no event.

| build | CPU wait, s | age, s: median, p99, max, bound | lag, s: median, p99, max, bound | core-s/GB: daemons | standby | added calls/s | link bytes per WAL byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0827f16c | 306 | 12.6, 14.9, 14.9, 16.6 | 13.4, 16.9, 16.9, 18.4 | 64.0 | 49.4 | 1,331 | 0.4283 |
| 92521fbf | 12 | 1.84, 3.73, 4.15, 4.98 | 2.24, 4.72, 4.83, 5.60 | 66.7 | 62.9 | 568 | 0.4303 |
| 0827f16c | 5 | 11.9, 14.2, 14.2, 15.6 | 13.0, 15.5, 15.5, 16.9 | 60.4 | 46.8 | 1,291 | 0.4301 |
| 92521fbf | 9 | 1.41, 3.42, 3.49, 4.19 | 2.10, 3.90, 4.10, 4.62 | 64.9 | 53.7 | 538 | 0.4294 |

| build | calls/s, log alone: source, remote | beside the full | cores, log alone: agents, servers | beside the full | link goodput |
| --- | --- | --- | --- | --- | --- |
| 0827f16c | 453, 986 | 593, 1,086 | 2.58, 2.76 | 3.38, 2.89 | 59% |
| 92521fbf | 303, 373 | 500, 662 | 2.40, 3.16 | 3.87, 3.73 | 74% |
| 0827f16c | 455, 944 | 590, 1,121 | 2.48, 2.55 | 3.51, 2.92 | 60% |
| 92521fbf | 296, 350 | 491, 629 | 2.33, 3.07 | 3.80, 3.65 | 73% |

Only the target for link bytes is met. The age misses its p99 of 2 s, and its maximum of 4 s in one run. The lag misses its p99 of 3 s; its sampled maximum is under 5 s. CPU time is over three times its target, and the calls nearly twice theirs.

| stage beside the full, ms: median, p99 | first run | second run |
| --- | --- | --- |
| sample | 14, 117 | 16, 159 |
| WAL read | 125, 675 | 121, 528 |
| batches stored in 48 s | 21 | 0 |
| pass commit | 25, 83 | 23, 74 |
| age at the seal | 269, 966 | 259, 1,024 |
| age at sending | 314, 1,166 | 289, 1,147 |
| age at the server | 531, 1,636 | 486, 1,415 |
| group commit | 54, 180 | 63, 184 |
| age at the receipt | 805, 1,955 | 806, 1,851 |
| age at a standby's step | 773, 1,892 | 785, 1,820 |
| that step | 104, 390 | 116, 1,107 |
| its record | 199, 756 | 247, 794 |

No range was shipped as a segment. What to try next:

- The peaks of 3 to 4 s are a few tenants', while the median tenant stays under 2 s. The age at arrival reaches 3 to 4 s, and that at sending 2 to 2.5 s. Record which tenant is worst, and pipeline its frames.
- The median frame waits about 250 ms for its group commit to start.
- The link has room for a `capture.interval` of 500 ms, which would take about 0.4 s off every age (computed), for half again as many passes.

## First measurement

The first end-to-end measurement of the [live log](live-log-plan.md), 040d4702, against release 0.4.0, 0827f16c.

**The worst tenant's age fell from 16 s to about 6 s at its peak, and from 12 s to 2.4 s at its median. The peak standby lag rose from 18 s to 25 s.** CPU time did not fall. Only the target for link bytes is met.

### Method

That of the [baseline](live-log-baseline.md#method), with a cap of 10 TB and shorter periods: one machine with 32 AMD EPYC vCPUs and nothing else running, HDFS's files in memory, and 400 Zipf tenants at 83.3 MB/s over 800 Mbps and 60 ms.
Each site has three RegionServers, one DataNode and three of Tallow's daemons. The builds ran alternately, three times each, with no warm-up run:

```
tallow bench live reference --daemon-home CHECKOUT --dir /dev/shm/b --table-size 1GB \
  --warm-up 36s --steady 36s --full-window 48s --restores 2 --seed 1 --control-calls 108 --set log.cap=10TB
```

040d4702 ran with its own harness, and 0827f16c with that of 933de915. The newer harness also configures the capture observers in the remote HBase, whatever `--daemon-home` is. The release's plugin was not made for that, and it was not tried.
The two harnesses have the same code for the traffic and the measurements. The control's 108 calls/s are the baseline's, and were not measured again.

Each run restored two points and compared all 400 standbys: 14.2 to 14.8 million rows, none wrong. No run had an event, exceeded the cap or lost a node.

### Every run

In order. Ages and lags are the worst tenant's beside the full, over 220 to 237 samples. MB/s is the lower rate of the two periods. CPU wait is the time that the virtual machine's CPUs waited for their host, over the whole run.

| build | MB/s | CPU wait, s | age, s: median, p99, max, bound | lag, s: median, p99, max, bound | core-s/GB: daemons | standby | added calls/s | link bytes per WAL byte |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0827f16c | 83.1 | 2,124 | 12.7, 15.9, 15.9, 17.4 | 14.7, 18.0, 18.0, 19.4 | 60.1 | 58.4 | 1,245 | 0.4264 |
| 040d4702 | 83.2 | 182 | 2.6, 5.9, 6.5, 7.3 | 13.7, 24.7, 24.9, 25.5 | 61.1 | 63.0 | 709 | 0.4308 |
| 0827f16c, **invalid** | 77.4 | 142 | 12.3, 16.4, 16.4, 17.8 | 14.3, 17.4, 17.9, 18.5 | 64.2 | 71.1 | 1,268 | 0.4259 |
| 040d4702, **invalid** | 72.3 | 367 | 2.9, 5.9, 6.0, 6.7 | 13.0, 28.7, 28.8, 29.8 | 77.5 | 76.2 | 644 | 0.4322 |
| 0827f16c | 82.9 | 138 | 12.0, 16.1, 16.1, 18.1 | 13.2, 17.1, 17.9, 18.3 | 59.4 | 72.3 | 1,335 | 0.4286 |
| 040d4702 | 83.6 | 3 | 2.2, 5.4, 5.5, 6.4 | 9.2, 25.2, 25.3, 26.0 | 63.7 | 69.0 | 788 | 0.4312 |

Both invalid runs missed the write rate in the period of log alone, and kept it beside the full. So each build has **two valid runs, not three**.
The host was busy in five runs. The last had a quiet host and misses the same targets, so the host does not explain the misses.

| build | calls/s, log alone: source, remote | beside the full | cores, log alone: agents, servers | beside the full | full of 1 GB, s | link goodput |
| --- | --- | --- | --- | --- | --- | --- |
| 0827f16c | 444, 909 | 642, 1,378 | 2.53, 2.47 | 3.35, 2.85 | 29.2 | 57% |
| 040d4702 | 423, 394 | 656, 840 | 2.66, 2.59 | 3.82, 3.81 | 29.2 | 67% |
| 0827f16c, **invalid** | 418, 958 | 584, 1,045 | 2.39, 2.57 | 3.47, 2.96 | 30.2 | 60% |
| 040d4702, **invalid** | 388, 363 | 632, 815 | 2.66, 2.95 | 3.99, 4.16 | 32.7 | 59% |
| 0827f16c | 477, 966 | 597, 1,029 | 2.43, 2.50 | 3.42, 2.77 | 29.0 | 58% |
| 040d4702 | 447, 449 | 621, 768 | 2.65, 2.84 | 3.93, 3.96 | 25.1 | 73% |

These calls include HBase's own. All nodes together used 20 to 24 cores, without the load generator.

### Targets

From the valid runs.

| measure | target | 0827f16c | 040d4702 | result |
| --- | --- | --- | --- | --- |
| age: p99; max | 2 s; 4 s | 15.9 to 16.1; the same | 5.4 to 5.9; 5.5 to 6.5 | missed, but better |
| lag: p99; max | 3 s; 5 s | 17.1 to 18.0; 17.9 to 18.0 | 24.7 to 25.2; 24.9 to 25.3 | **missed, and worse** |
| core-s/GB of agents and servers | 20 | 59.4 to 60.1 | 61.1 to 63.7 | missed, about 4% higher |
| core-s/GB of the standby's RegionServers | 40 | 58.4 to 72.3 | 63.0 to 69.0 | missed, no change resolved |
| added NameNode calls/s | 300 | 1,245 to 1,335 | 709 to 788 | missed, 42% fewer |
| live link bytes, over the release's | 1.02 | 1 | 1.008; 1.015 for the worst pair of all runs | **met** |

The daemons ran with heaps of 2 GiB, and none exited.

The cap did distort the [baseline](live-log-baseline.md#the-cap-probably-shortened-the-seal-interval): with 20 GB, the release had a median age of 6 to 7 s and over 2,100 added calls/s.

### Likely bottlenecks

No run was profiled, and its time series and logs were not kept. **These are hypotheses,** from the figures above and from reading.

1. **An applier that falls behind takes a slower path.** `RecentFrames` keeps 10 s or 32 MiB of a tenant's frames. Beyond that, a step first folds the tenant and then reads the repository, so it may stay behind.
   The worst lag's median, 9 to 14 s, is at that limit. The busiest tenant, which is also the one with the fulls, reaches the limit in bytes first. A server also applies only 16 of its 133 tenants at once.
   First record which tenant is worst, and count the misses and the time that steps are queued.
2. **The standby's RegionServers cost what they did.** The cell blocks show no gain. Either flushes, compactions and the WAL dominate, or many steps do not use the blocks. The source's RegionServers take about 100 core-s/GB for the same data.
3. **Every byte still passes through a batch in HDFS,** because [the WAL as the buffer](live-log-passes.md) is not built. The [budgets](live-log-budgets.md) assume it. The source's calls barely fell, and are about 430 a second with HBase's own, against a budget of 117. That write and read also precede every frame.
4. **The age's median is already above the budget of 1.7 s,** and its peaks are over twice the median. A tenant has one frame in flight, so any slow pass, group commit, garbage collection or region opening adds to it in full. The link was at most 73% full on average. Time each stage of a frame.
5. **The remote site makes about 420 calls a second,** with HBase's own, against a budget of 151. Folds after the misses of item 1 would add calls and the servers' CPU time. Count the calls by path.
6. **The daemons take 62 core-s/GB, against a computed 25.5,** half in the agents and half in the servers. After a warm-up of 36 s, some of that is JIT compilation.

Beside the full, the daemons use 7.6 to 7.9 cores instead of 6.2. That includes five status requests a second, which now make the daemons [publish their reports](live-log-reports.md), so the measurement may itself raise the age.

### What these runs do not show

The [baseline's limits](live-log-baseline.md#what-these-runs-do-not-show) all apply: no steady state, no saturated link, no disks and no HDFS replication. The traffic lasts 120 s, too short for the folds of quiet tenants, and for telling whether the lag is bounded.
The target for the age calls for a table of 500 GB; this has 1 GB, and three RegionServers a site. Not measured: requests to S3, the `tenfold` and `scaled` profiles, the bytes of a backlog, packet loss, and the gain of each change by itself.
