# The servers' CPU time and latency

Part of the [live log](live-log-plan.md). The [second measurement](live-log-results.md) had 37 core-s/GB in the servers and 54 to 63 in the standby's RegionServers, both above release 0.4.0.

## Evidence

- async-profiler on one server with 133 tenants at 11 MB/s, at a load average of 200 to 400. Its figures are shares, not times.
- CPU and wall-clock profiles of two of six servers [on separate machines](scale-live-log.md), at the reference load beside a full.
- A scratch component benchmark. It decodes 64 MB of each shape of the mix as frames of 2 MB and of 100 kB, groups them into rows as a step does, and folds them.
  Its figures are CPU time, from single runs side by side on the busy machine. Equal builds differed by up to 10%.

| share of a server's CPU time | one machine | separate machines |
| --- | --- | --- |
| folds | 4%, as few tenants had reached one | 23% |
| steps, with HBase's client | 35% | 14% |
| group commits, with HDFS's client | 10% | about 20% |
| the link, with TLS | 6% | 11% |
| the JIT compiler | 12% | 5% |
| garbage collection | 10% | 5% |
| threads that wait and wake, within the rows above | 12% | |

No method has over 3%. In the component benchmark a fold costs 10 core-s/GB, from 2 for large frames of `blob` to 28 for small ones of `json`, and a step's decoding 2.

## Changes

| | cause | change | gain alone |
| --- | --- | --- | --- |
| 1 | 32 MiB of frames are 350 MB of `json` or 1 GB of `series`. A merge holds 100 MiB, so it encoded the rest to disk and decoded it again. | Such a fold yields several segments. Each is at least as large as one of `ycsb`, so a restore has no more runs per byte than for that shape. | The spills were 4.7% of a server's samples, a fifth of its folds. |
| 2 | A merge of hundreds of frames decoded one cell of each in turn, and missed the caches for each of its streams. | A cursor decodes 8 kB at once. The merge compares eight bytes of the rows first. | Folds: 9.9 to 8.6 core-s/GB. |
| 3 | Each step copied and hashed the frames of the last 3 s, which it rarely reads. Each row got six collections. | Frames are read by range and hashed once. A row of distinct puts is its own result. | A step's decoding: 2.1 to 1.4 core-s/GB. With row 2, the whole process went from 14.5 to 11.5. |
| 4 | The parallel collector shrank the heap from 2 GiB to 1.3, and then ran full collections and faulted the pages in again. | No goal for the footprint, and huge pages where Linux offers them on request. | Huge pages: 5 to 9% of the threads' time, within the noise. The other was not measured alone. |
| 5 | A frame woke five jobs of its tenant. | The schedule and the proofs wait for their poll. | Not measured alone. |
| 6 | A step scanned its catalog's whole log about ten times. | Queries search from its end. | Not measured alone. It matters with a long history, of up to 10,000 entries. |
| 7 | A group commit wrote its pack and then its commit, each through a pipeline of three DataNodes. | On HDFS, the commit is staged meanwhile, and renamed once the pack is durable. | Staging was 31% of a commit's 187 ms on separate machines. |
| 8 | The slowest tenant's step waited up to 250 ms for its record, and its next step with it. | A step that trails the server's newest frame by 1 s is committed in 25 ms, at most once in 400 ms. | Up to 225 ms of the worst lag (computed). |
| 9 | HBase starts to flush at 95% of the MemStores' limit, one region at a time, and blocks all writes at 100%. With a heap of 6 GB, that margin is under 3 s of log. | The plugin flushes the two largest standby regions from 71%. | Not measured alone. The evidence is indirect: one run's marks had a p99 of 5.5 s, and HBase's blocked writers check again after 5 s. |
| 10 | A step that lacked one frame in memory, as after any failed write, first folded the tenant. | Within 30 s of the newest frame, it reads the tail instead. | Such steps took 1.4 to 5.9 s on separate machines. Their new time was not measured. |

## Options not built

| option | why |
| --- | --- |
| Commit each frame at once | The median frame waits 250 ms, but the commit starts with the last frame of its pass, and that frame's tenant is the worst one. Only the calls would grow. |
| A young generation of half the heap | It halved the collections and saved 12% in the component benchmark. The limits for large cells assume an old generation of two thirds. |
| G1 | 14.2 against 15.2 core-s/GB for the process, and 10% more in the threads themselves: no clear gain. |
| One conditional write for the mark, instead of a read and a write | HBase syncs its WAL for each conditional write of a batch. The marks are about 5% of a server's CPU time, and 40 ms of a step. |
| A MemStore of sorted blocks at the standby | The skip list is three quarters of a block's time, and it causes most of G1's refinement. Another class must be named in the table's descriptor, which a promoted copy and its snapshots keep, and it would serve all reads. |
| No second encoding for large frames | It saves up to 9 core-s/GB, and gives each restore and full sixteen times as many runs to merge. |
