# Measurements of the source site up to release 0.4.0

These sections of the manual of release 0.4.0 predate the [live log](live-log-plan.md). The link under loss, the agents' component benchmarks and the plugin alone were not measured again.
[Performance](../docs/performance.md) has the current figures.

## A link that loses packets

Release 0.3.0, [`tallow bench link`](../docs/development/benchmarks.md#the-link) at 800 Mbps and 60 ms with CUBIC, between six agents and six servers on separate virtual machines.
It measures the transport alone, without storage. Each figure is one run of 20 s.

| packet loss | 0.01% | 0.1% | 1% |
| --- | --- | --- | --- |
| goodput, Mbps | 765 | 774 | 761 |
| connections of all agents | 781 | 797 | 1,213 |

On that link, plain TCP gets 782 Mbps without loss, and BBR flows get 762 Mbps at 1% loss.

## Catch-up with net changes first

Release 0.3.0, [`tallow bench catch-up`](../docs/development/benchmarks.md#catch-up). Ten uneven tenants keep writing through an outage of 80 s and afterward. Each cell has the seconds until
the **worst** tenant, 90% of the tenants and the median tenant are back in a target of 10 s. The bound is the encoded net changes divided by the link's spare rate; a tenant is in its target a little before all of them have crossed.

| traffic | bound | 0.3.0 | 0.2.0 | tuned replication |
| --- | --- | --- | --- | --- |
| queue | 1.3–1.5 | **3.6** / 2.9–3.6 / 1.8–2.5 | **84–88** / 38–43 / 12–13 | **92** / 92 / 92 (one run) |
| counters | 1.0 | **8.1** / 7.6 / 4.3 (one run) | **19–21** / 12–13 / 6.0–6.7 | falls further behind |
| hot keys | 26–27 | **29–34** / 21–22 / 10–11 | **75–89** / 39–40 / 11–12 | **85** / 85 / 85 (one run) |
| half new rows, half overwrites | 39–40 | **36** / 20 / 6.2–7.1 | **75–90** / 40–41 / 11–14 | **84–87** / 84–87 / 50–62 |
| append-only | 78–83 | **75–78** / 38–39 / 10–11 | **71–91** / 37–41 / 11–13 | **87–89** / 87–89 / 85–89 |

Ranges cover two alternating runs, whose restores and standbys had no wrong row. The [journal](catch-up-comparison.md) also has a third, in which the host was too busy for the writers to keep their rate, and one run with counters that failed for an unknown reason.
In six more runs with an outage of 40 s, the worst tenant with counters needed 5.8 to 6.6 s, and no row was wrong. Tuned replication needed 30 to 46 s for the queue and 28 to 44 s for hot keys, and its median tenant 1 to 46 s.
With counters it was still falling behind when those runs were stopped: its live log alone needs 1.2 Mbps, and the link for counters has 1 Mbps.

With `policy.net-changes-first: false`, append-only tenants take at most 1.3% less time, 0.1% fewer link bytes and 2.1% less agent CPU.

`DivisionBenchmark` counts the bytes of a longer backlog, 200 segments of 20 s, without a cluster.

| traffic | oldest first | net changes | net changes and backfill |
| --- | --- | --- | --- |
| queue | 200.1 MB | 2.0 MB | 200.1 MB |
| counters | 52.5 MB | 0.65 MB | 56.8 MB |
| hot keys | 200.6 MB | 19.1 MB | 200.7 MB |
| half new rows, half overwrites | 200.2 MB | 102.7 MB | 200.2 MB |
| append-only | 200.0 MB | not divided | 200.0 MB |

```
mvn -q test -pl tallow-tests -am -Dtest=DivisionBenchmark
grep -h RESULT tallow-tests/target/*-reports/*Benchmark-output.txt
```

## Agents and catalog

Release 0.2.0, except for the last row.

| measure | result | method |
| --- | --- | --- |
| One agent's WAL throughput, without a full | 40 MB/s per core on live log, 38 on a backlog | `AgentBenchmark -Dbenchmark.megabytes=3500`: CPU time of the whole process at 80 MB/s; one run |
| Backlog until restorable, with 1, 2, 4 and 8 agents and as many servers | 29, 42, 68 and 93 MB/s; 34, 49, 67 and 74 if one tenant writes half | `PipelineScalingBenchmark`: one vCPU per daemon, 40 tenants, standbys checked; medians of three runs |
| Catalog commits from one process | 1,120 to 1,181 per second; HDFS alone creates 1,273 to 1,423 files | `CatalogBenchmark`: 400 tenants, 64 threads, one DataNode; three runs |
| 4,000 tenants writing 833 MB/s (3 TB/h) | **Not sustained** on 32 vCPUs: 571 to 581 MB/s, with 20 cores | `CaptureBenchmark`: a component benchmark of 12 agents in one JVM, over a model of HDFS; three runs of 90 s |

## One large tenant

MB/s of raw log captured and sealed, with the range of three runs:

| agents | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| One of 400 tenants writes half | 101 (89 to 109) | 209 (186 to 232) | 411 (324 to 423) | 789 (622 to 806) |
| 400 Zipf tenants | 96 (85 to 103) | 186 (166 to 192) | 323 (278 to 348) | 570 (495 to 624) |

`AgentScalingBenchmark -Dbenchmark.megabytes=1200` is a component benchmark: a synthetic backlog, a spool in memory, no link, and two vCPUs per agent.
One agent ships a tenant's log and one server receives it, which this leaves out.

## Effect on tenants' writes

Release 0.2.0, `TenantWriteBenchmark -Dbenchmark.mode=stock`, `plugin` or `tallow`. Eight writers put 1 kB rows into one RegionServer. They, HBase and HDFS have 16
CPUs, and all other processes the other 16, with one disk for all. Each figure is the median and range of three alternating runs on an idle machine.

| | stock HBase | with the plugin | with the plugin, an agent and a server |
| --- | --- | --- | --- |
| closed loop: puts/s | 8,451 (8,303 to 8,889) | 8,277 (8,164 to 9,046) | 7,362 (7,099 to 7,420) |
| closed loop: p99, ms | 2.28 (2.24 to 2.35) | 2.25 (2.02 to 2.27) | 3.58 (3.44 to 3.66) |
| 2,000 puts/s: p99, ms | 2.40 (1.84 to 2.51) | 2.00 (1.75 to 2.35) | 3.09 (3.07 to 3.31) |

The plugin's cost is below the spread between runs. An agent and a server on the same machine cost 13% of the throughput; their effect from machines of their own is not measured.
