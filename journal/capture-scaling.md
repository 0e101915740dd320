# Capture with more agents, and at ten times the reference size

## Agents

measurements-0.2.0.md has the figures of `AgentScalingBenchmark`. With Zipf tenants, eight agents of one vCPU
sealed 6.2 times as much as one, and eight of four vCPUs 4.2 times. With one tenant at half of the log
the factors were 2.7 and 2.3. The Zipf rows ran first, after a short warm-up, and their single-agent
figure of 50 MB/s (against 77) probably includes compilation, which would overstate the 6.2.

Work that only a tenant's owner can do is about 57% of an agent's profile, so Amdahl's law predicts
1 / (0.285 + 0.715 / 8) = 2.7 for the dominant tenant. That owner is the ceiling: about 100 MB/s of one
tenant on one vCPU, and 290 MB/s on four. The reference link carries 230 MB/s of raw log.

| way to spread one tenant | why it was not built |
| --- | --- |
| Several agents seal consecutive time ranges | A tenant's quota and the search for orphaned parts assume one writer, so the hard cap would need a new proof. |
| A shard encodes its slices as final parts | Slices of different shards straddle every segment boundary, and those must be encoded again. |
| The owner asks other agents to encode parts, and stores them itself | Safe, and estimated at a factor of 4.7. It needs authenticated calls between agents, which do not exist. This is the one to build. |

## Real agents and servers

`PipelineScalingBenchmark` gives smaller factors for eight: 3.2 with Zipf tenants and 2.2 with a dominant one. Its 40
tenants make the largest 23% of the log, for which Amdahl's law predicts 4.2, and about 3 s of its 14 s are fixed. The
runs were not profiled. Counts ran in descending order on one cluster, so the smaller ones had warmer JVMs.

## 4,000 tenants, 1,000 servers, 3 TB/h

One run of `CaptureBenchmark` with 12 agents in one process on 32 vCPUs did not keep up: 633 MB/s
captured and 374 MB/s sealed in 85 s, with 25 cores busy and 9,900 storage calls a second. Some tenant
was never sealed. At the 55 to 60 MB/s per core of the scaling benchmark the load needs 15 cores, so
the machine's size alone does not explain it. The cause was not isolated. Candidates are one garbage
collector for all agents, registering 4,000 tenants and their quotas in one ledger at full load, and
sealer threads that stay with a large tenant until its backlog is gone.

At 60 MB/s with 8 agents, on an overloaded machine, the same tenants and servers needed about 55 s
until every tenant was sealed once, and the worst age was then 22 s. That run made 7,500 storage calls
a second.
