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
