# From a WAL to a sealed frame

[The manual](../docs/internals/capture.md) has the rules. [The run at full size](scale-time-breakdown.md) has the problem: a pass's three phases took 0.4 s and the seal started at 1.1 s, and past the peak the agents got slower while they waited for HDFS.

**The limit.** Every tenant waits for the slowest of six passes. With phases of 100, 15 and 150 ms and the spread of the model below, that is about 450 ms (computed). An agent of four cores seals about 87 MB/s, at the measured 46 core-s/GB, so 400 MB/s on six leaves 30% to drain a backlog.

## Method

`CaptureBenchmark` runs the production capture, sequencer and shipper of several agents in one process. WALs are generated, HDFS is a model with log-normal delays (a commit takes 130 ms, and 430 in the slowest 1%), a stream reads 50 MB/s and writes 20, and receipts take 700 ms.
Its properties `benchmark.backlog-seconds` and `benchmark.stall-seconds` stop the WALs' reads or the receipts once.

**The machine had a load average of 60 to 340 on 32 cores.** Each pair of builds therefore ran at the same time, under `faketime` at 0.25 to 0.6 of real speed, and was still short of CPU time. Counts are reliable, and times only compare within a pair. **No change was timed alone, and six agents at 400 MB/s were not run.**

## The live path

Six agents, 400 tenants, 120 RegionServers, 8 MB/s. Each cell has the old build, then the new one.

| load average | 146 | 118 | 337 |
| --- | --- | --- | --- |
| age at the seal, ms: median | 623, 517 | 678, 554 | 2,596, 2,251 |
| the same: p99 | 1,547, 994 | 4,922, 2,866 | 8,425, 9,295 |
| worst tenant's age, s: median | 2.18, 2.07 | 2.41, 2.13 | 7.7, 7.5 |
| the same: p99 | 3.4, 2.9 | 8.1, 5.5 | 14.6, 28.8 |
| calls to the store a second | 227, 147 | 211, 141 | 139, 132 |

In the starved third run the new build was worse in its tail, and stored more batches. That was not traced.

| change | its own share |
| --- | --- |
| **Agents get a commit from its writer** (`ShardFollower`, `CommitFeed`), and read each shard separately. | It replaces a notification, two listings and a read by half a round trip. One listing remains, outside the path: 60 of the 80 saved calls (computed). |
| **A collection is planned beside a pass and committed with it** (`ConcurrentCollection`). It reads at most 64 queues of late tenants, where it read all. | 290 ms leave the pass's thread in every sixth pass, or in every pass once memory is scarce. Commits and watermarks fell from 10.7 to 9.5 a second, and from 3.8 to 2.6 with two busy agents. |
| Passes are aligned on the reference clock. They were on each agent's own. | Not measured. It matters only if clocks differ, as they may have at full size. |
| WALs are read from the replica that was least recently slow (`SlowReplicas`). A reopening no longer copies Hadoop's configuration under its lock. | Not measured: the model has no replicas. |
| No pass waits for the release of WALs and journal files. | Not measured. |

L3 is unchanged: an agent sees a commit only after its writer has confirmed it in storage. A follower is at most one such commit ahead of its own listing, so commits that a rollback has removed cannot complete a barrier, which needs two.

## Overload

Two agents with a third of the target: 1,334 tenants and 40 RegionServers. At 133 MB/s and with a warm JVM, both builds keep every batch in memory, with a worst age of 3.2 s, and 4.7 and 4.4 s at p99 (one run). So the collapse needs a trigger. These runs write 100 MB/s, and read no WAL for the first 15 of 80 s.

| load average | 126 | 215 | 225 |
| --- | --- | --- | --- |
| MB/s confirmed | 64, 85 | 28, 41 | 78, 99 |
| bytes read per byte of batches written | 5.6, 3.0 | 5.2, 3.2 | 6.1, 3.1 |
| median tenant's age at the end, s | 14, 8 | 52, 44 | 15, 10 |
| worst tenant's | 61 and rising, 35 and level | 73, 69 | 48, 18 and falling |

The third pair was already about 15 s behind when the reads stopped. **Neither build had drained.**

| cause | change |
| --- | --- |
| Tenants were sealed by rate and by the order of their receipts, so the block cache thrashed. | Waiting seals run in the order of the batch (`SweepExecutor`), and blocks shrink with the number of batches. `SliceReaderTest` reads each byte once. In two separate runs from a cold start, the order alone took the reads from 1,800 to 900 a second. |
| A slice that waited for another's block took one of 48 threads, and a seal had 8 reads in flight. | The cache holds futures; 32 reads. |
| One stalled tenant kept whole batches in memory for 29 s. | Memory is freed by chunk. |
| A spill wrote its batches one by one inside the pass: over 10 s in a stall of 30 s. A pass had three writes in flight. | Four; and up to eight, in the same heap. |
| Each tenant that fell back to its queue wrote all watermarks, one after the other. | Concurrent callers share a write. After a stall of 9 s that gained nothing measurable. |

The shipper's longest backoff is 8 s instead of 16. In seed 36 of the simulation with replaced stores, it added 10 s to the 30 s for which a catalog awaits its repair, and the baseline missed the recovery time. A segment that always fails now crosses the link twice as often.

## Not built

| option | why |
| --- | --- |
| Sealing before the commit, and sending after it | It gains the shorter of the two, about 100 ms, and needs a second view of uncommitted passes. |
| Prefetching slices | The slowest shard's slices still have to be read after its commit: about 15 ms (computed). |
| A deadline for slow RegionServers | The worst tenant is on all of them, and would wait another interval. |
| Keeping overdue frames in memory for 12 s instead of 5 while the link is up | After a stall of 9 s, 28 instead of 131 calls a second, at the same age (one run). It holds batches for longer. |
| Stopping capture while sealing is behind | One slow agent's tenants would delay all others (I10). |

## What stands in the way

- **The slowest of 120 samples and reads, and of six commits.**
- **A backlog's streams are at different times,** so neighbours in a block are sealed in different sweeps. That probably is the remaining factor of three.
- **The busiest tenants drain last,** as segments through the spool.
- **An idle range waits for the previous receipt,** which probably makes the worst tenant 0.35 s older than the median one in the model.
- Every agent keeps every shard's slices in its heap, so minutes of unsealed log at 400 MB/s would fill 2 GiB (computed).
- Each pass still commits one loss for each excluded namespace.
