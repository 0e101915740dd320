# The peaks of the worst tenant's age

Part of the [live log](live-log-plan.md). The [second measurement](live-log-results.md) had a median of 1.4 to 1.8 s for the worst tenant, and a p99 of 3.4 to 3.7 s. The [stage timers](live-log-stages.md) do not say which frames were late, or why.

## Trace

A build that is not kept logged every pass, seal, frame and group commit with its time, beside the logs of the garbage collectors. A *peak* is a tenant's age just before a commit advances it, so it exceeds any sample.
The method is that of the second measurement, with a table of 500 MB and periods of 25 to 45 s. **Each column is one run, and they differ in more than one change.** The last two ended before their checks.

| beside the full, ms: median, p90 | 8efa18b3, after a profiler had run | two frames in flight, huge pages | the same with G1, 60 ms goal |
| --- | --- | --- | --- |
| CPU wait of the machine | 259 s | 915 s in both runs together | |
| peak of all tenants; its p99; its maximum | 1,617, 2,434; 3,569; 6,236 | 1,483, 1,966; 2,506; 3,285 | 1,791, 3,190; 5,102; 7,333 |
| busiest tenant: frame, MB | 5.1, 7.7 | 5.0, 6.7 | 4.1, 7.5 |
| sample until its seal starts | 372, 1,003 | 332, 807 | 807, 1,363 |
| seal | 123, 230 | 121, 214 | 161, 455 |
| wait for the previous receipt | 68, 458 | 14, 203 | 15, 115 |
| link | 306, 498 | 293, 660 | 242, 584 |
| group commit of any tenant | 114, 256 | 76, 171 | 129, 322 |
| its peak | 1,878, 3,348 | 1,746, 2,666 | 1,970, 3,730 |

Every peak over 3 s was a stall of all tenants, after which the busiest ones recovered last:

1. **A full starts.** Its 24 workers fill their send buffers as fast as they can, on a machine with eight idle cores. WAL reads took 570 to 1,350 ms instead of 150. In the first run, one agent spent half of 4 s in young collections of 130 to 260 ms, and then 560 ms in a full one.
2. **A RegionServer pauses.** Each of the six had a collection of 130 to 330 ms every 2 s, and a pass waits for all three of the source. A sample took up to 800 ms.
3. **The backlog of a stall drained slowly.** With one frame in flight, the busiest tenants waited 600 to 1,100 ms for receipts in each of the next eight passes.
4. **The full kept a queue in the network,** behind which the busiest tenant's frames took 660 to 1,100 ms.

On [separate machines](scale-live-log.md), a receipt followed the arrival by 550 ms, and the busiest tenant was the worst in 92% of the samples.

## Changes

| change | gain alone | cost |
| --- | --- | --- |
| **Two frames in flight.** The server holds the second until the first is durable (`FrameChains`). | The wait for a receipt in the table: 68, 458 became 14, 203. | A frame that overtakes its predecessor crosses twice. |
| **Fulls leave 7% of the budget beside log,** for two minutes after a queue. The budget counts payload, of which a link carries 96%, so a full always filled the arbiter's window. | 27 MB of log took up to 820 ms beside a full, and now 520; alone, 490 (`LinkArbiterTest`, simulated time). | The full gets 59.3 instead of 60.7 MB/s. |
| **The first notification after a quiet period is written at once.** | 5 ms per agent, so 30 ms with six (computed). | None: the bound on writes is the same. |
| **Held batches are freed after every pass once they fill half of `capture.memory`.** They lived for up to 13 s, and overflowed to HDFS at 55 MB/s per agent. | About 6 s, so the memory suffices for 85 instead of 40 MB/s per agent (computed). | A commit more per pass and agent, and per pass and shard, while that lasts. |
| **The arbiter measures the base round trip again whenever nothing is in flight.** See below. | A full reaches 95% of 800 Mbps after 3 s instead of 29 (`LinkArbiterTest`). | |

A successor never follows a frame with the start of a master. That start can reveal a rollback of the source, and the server would append the successor to the discarded history first.

### The slow baseline after an inclusion

A baseline took [18 s longer](fulls-deltas.md#on-a-cluster) than in 0.4.0, at equal CPU time. The inclusion's two gaps were a wrong guess: the second snapshot followed the first by 0.6 s.
Polling the backup's progress showed 2.5 of 155 MB after 10 s of transfer, and 26 MB after 13 s. That benchmark sets the round trip of 60 ms after the daemons have started.
The arbiter kept the least round trip that it had ever seen, so it took the 60 ms for a standing queue, behind which its rate grows by a few percent per sample. Any longer route did the same to a real link, until a server's restart.
Release 0.4.0 has the same rule. Probably it had sent nothing yet when the benchmark changed the round trip.

## What failed

| attempt | result |
| --- | --- |
| G1 for agents and servers, which does not copy large arrays | No full collections, and pauses of at most 160 ms in agents and 320 ms in servers. But the daemons took 102 instead of 72 core-s/GB, and every stage was slower. The host was busier in that run, so this is no proof against G1, and nothing for it. |
| zstd at level 3 for frames, instead of 6 | JSON and records take 2.4% more bytes in frames of 250 kB, over the limit of 2% for such tenants. zstd is only 6% of an agent. |
| 15% of headroom for fulls | The same 520 ms, and 55.6 MB/s for the full. |
| Headroom on every link | It would cost fulls and backfill 7% of a link that is faster than `link.bandwidth`, for nothing. |
| Headroom for only 10 s after a queue | The queue returns between two such periods: 560 ms. |
| Reading a shard's next commit without the listing before it | Not built. It saves a third of the followers' calls, but only that listing ties the commit to its fingerprint across a rollback. |

## What stands in the way

**The age, 2 s at p99.** Without any stall, the busiest tenant's peak is 1.65 s: the interval 750 ms, the pass and its notification 330, the seal 120, the link 290, the commit 80 and its pacing. Of those, the link is at its limit: a pass has 27 MB, or 275 ms at 800 Mbps.
That leaves 350 ms for the worst of 400 tenants in 99% of the samples, and one RegionServer's collection alone takes up to 330. A `capture.interval` of 500 ms would leave about 750 ms (computed), for half again as many passes, commits and standby steps.

**The CPU time, 20 core-s/GB with the servers.** The agents alone take 23 to 29, and 46 as six processes on separate machines, where about 0.3 cores of each do not depend on the bytes. Their profile at 81 MB/s is flat:

| part of an agent, log alone | % |
| --- | --- |
| encoding; zstd is 6 of it | 15 |
| gRPC and TLS; the link's thread | 9; 4 |
| WAL bytes from the DataNode; parsing; conversion to cells | 7; 5; 6 |
| slices: writing, checksums and memory; the hop between agents; decoding | 5; 7; 3 |
| sorting | 5 |
| JIT compiler, after 36 s | 6 |
| garbage collector | 3 |
| Hadoop's RPC threads; the pass's own thread; the shipper | 4; 2; 3 |
| the rest, of which nothing has over 1 | 16 |

Cells that stay bytes from the WAL to the encoder would save about 12 of these, or 3 core-s/GB (computed), and need a second parser of HBase's WAL. Encoding at capture would save 15, and costs 2.4% of the link's bytes. Neither comes near the target, so neither was built.

**The NameNode calls, 300 a second at both sites.** The source makes 270 to 320 with HBase's own. Of the agents' calls, two thirds follow from a pass: its commit takes six calls and one to trim it, each other agent reads it with three, and the lists of servers and flags take three.
So they grow with shards times agents, and only a longer interval or commits that are sent between the agents would lower them.

**Tenants' writes, within 3% and 5%.** `TenantWriteBenchmark` with default intervals and phases of 8 s, alternately on one machine whose host was busy:

| | stock | with Tallow |
| --- | --- | --- |
| closed loop, puts/s | 9,197; 9,014; 6,699 | 7,931; 4,840; 6,149 |
| its p99, ms | 1.83; 1.75; 2.73 | 2.25; 5.25; 3.28 |
| its RegionServer CPU per put, µs | 217; 216; 290 | 252; 392; 320 |
| 2,000 puts/s: p99, ms | 3.09; 2.17; 4.05 | 3.63; 4.91; 3.84 |

The throughput fell by 14%, 46% and 8%, and the stock runs alone differ by 27%. The RegionServer's CPU time per put rises in step, although its only additional work is the plugin's 2.3%.
So the cause is the shared machine, [as before](speed-tenant-writes.md): its virtual CPUs share cores and caches, and its one DataNode also serves the agent. The target assumes machines of Tallow's own, and these runs cannot show it.
