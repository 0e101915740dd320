# Agent cost and its effect on tenants

## T10

Parsing at 107 to 375 MB/s and encoding at 50 to 600 MB/s bound an agent at 34 to 230 MB/s per core.
AgentBenchmark counts the whole process. One run of 3 GB per phase on 12 vCPUs (AMD EPYC), with other
benchmarks on the remaining 20, gave 26 MB/s per core cold, 32 on live log and 30 on a WAL backlog,
which drained at 88 MB/s. The heap limit was 2 GiB. The target of 40 is missed.

A profile of the first two minutes has no dominant stage: JIT compiler up to 30%, collector 13%,
sorting, encoding and storing parts 14% (zstd 5%), reading WALs 7%, and the HDFS client's threads 8%.

The launcher now uses the parallel collector, as the dev cluster already did, and both start with the
whole heap, because the profile showed full collections. No gain was measurable from the initial
size: live log gave 22, 28 and 34 MB/s per core before and 32, 27 and 26 after, in alternating runs.
G1 was not timed.

### Second profile

The budget at 40 MB/s per core is 25 ms per MB. Work that the design cannot avoid is about 45% of the
profile below (reading and parsing WALs 10%, zstd for batches and parts 17%, columnar encoding 6%, the
HDFS client about 12%). At the 26 ms per MB measured with it, the roofline is about 85 MB/s per core.

| share of the agent's CPU time, on an overloaded machine | with compressed batches | with `CellSorter` |
| --- | --- | --- |
| garbage collector | 23% (full collections 9%) | 12% (3%) |
| JIT compiler | 9% | 11% |
| zstd | 14% | 17% |
| MB/s per core, live and backlog, one run each | 30, 27 | 38, 38 |

Cells that waited for their part were up to five objects each and survived young collections.
`CellSorter` keeps them serialized in recycled buffers and sorts rows by an 8-byte prefix. It costs one
more copy of each cell. Overlapping part writes with encoding came in the same commit.

On an otherwise idle machine, beside 0.1.0, the medians of three runs were 33 against 28 MB/s per core
on live log and 36 against 29 on a backlog. The live ranges overlap (32 to 39, 28 to 34), so only the
backlog's gain is established. The target is still missed. Those runs had phases of 19 s, in which the
compiler is still busy, and also include run format 2 and earlier seals of busy tenants. Compressing
batches for T8 costs 9%; without it the backlog figure would be about at the target.

### Third profile

On an overloaded machine: the JIT compiler 19%, encoding parts 15%, the HDFS client's own threads 11%,
reading and parsing WALs 10%, zstd for batches 7%, the collector 7%. No method had over 4.2%.

Three runs each, with phases of 1.5 GB, two variants at a time on 16 vCPUs each. The first two rows
ran together, as did the last two. The host was busy in the first and third run of the first pair, so
only figures within a pair compare well. Every backlog took 630 to 639 MB on the link.

| MB/s per core | first phase | live | backlog |
| --- | --- | --- | --- |
| before | 21, 27, 29 | 29, 40, 28 | 32, 38, 31 |
| transparent huge pages | 21, 25, 28 | 35, 39, 32 | 31, 39, 32 |
| those, and fewer buffers | 30, 27, 28 | 38, stalled, 36 | 34, stalled, 33 |
| those, and less inlining | 35, 35, 33 | 43, 43, 39 | 37, 43, 37 |

| change | gain alone | verdict |
| --- | --- | --- |
| Transparent huge pages | -1 to 5% of CPU time | Not kept: within the spread, and the flag exists only on Linux. |
| Fewer buffers: slices of 128 KiB or more bypass the block cache, frames are compressed and decompressed in pooled arrays, and HDFS objects are read into an array of their size | None. The two runs took 135 and 143 CPU seconds, and the undisturbed run without it 137. | Not kept. The guess was that the block cache caused the collector's copying. |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 12% of CPU time in both complete pairs | Kept. |

With phases of 3.5 GB and without the two rejected changes, one pair gave 28, 34 and 37 MB/s per core
before and 31, 40 and 38 after. The second live phase shipped 15% fewer bytes than the first, so part of
that difference is unsealed log. The gain fades as compilation ends, and no loss appeared in four minutes;
longer runs were not measured. The target of 40 is still missed on a backlog.

In the stalled run the link carried half of the usual bytes in the live phase, and the run had not
ended at its limit of 150 s, against 124 to 131 s for the others. Its logs were not kept, and the cause
is unknown. capture-slow-reads.md has two ways to stall that were fixed afterwards.

## T11

TenantWriteBenchmark: 8 closed-loop writers of 1 kB rows, the second of two 12 s phases, three
alternating runs with both sites on one otherwise idle 32-vCPU machine.

| | puts/s | p99, ms | RegionServer CPU per put, µs |
| --- | --- | --- | --- |
| stock | 6,764, 6,778, 7,587 | 2.8, 2.9, 2.8 | 293, 291, 265 |
| Tallow | 5,084, 5,662, 5,886 | 5.7, 5.4, 5.0 | 338, 312, 291 |

The medians differ by 16% and 90%; the target is 3% and 5%. The cause is not isolated: the agent and
the server were still being compiled, and shared the RegionServer's CPUs and disk. speed-tenant-writes.md
continues from here.

## Early seal

A waiting client's request is held by one server, and agents poll all servers once a second. A
request from the command straight to an agent was rejected: it would precede the server's request
time, so the sealed segment would not reach it, and it needs a route to the source site.
