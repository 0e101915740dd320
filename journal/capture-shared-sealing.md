# One tenant's log on all agents and servers

## Problem

A tenant's owner read, sorted, encoded and wrote all of its log, at 29 to 50 MB/s on four cores. A preload at
128 MB/s left it six minutes behind. With one tenant at half of the log, eight agents sealed 2.3 to 2.7 times as
much as one; see [capture with more agents](capture-scaling.md). The target is 6.4 times.

## Roofline

With eight agents, an owner may do an eighth of all work. So a tenant with half of the log scales as long as
under a quarter of its cost per byte stays with the owner. Encoding, at 57%, must move. Shipping need not.

One run on a dev cluster measured the rest. It had four agents, two servers and 897 MB of one tenant's mixed log,
525 MB after encoding. The link was down until all was sealed. The JVMs were cold and the load average was 300.

| stage | CPU seconds above idle | where it runs |
| --- | --- | --- |
| capture and sealing | about 40 | all agents |
| shipping from the spool | 10 | the owner |
| receiving | 10 | one server |

Shipping is a fifth of the agents' work, so it limits a tenant with half of the log at ten agents, and a tenant
with all of it at five. Receiving has the same limits. One agent and one server already
[fill the reference link](link-one-tenant.md).

## Options

| option | verdict |
| --- | --- |
| Workers return encoded parts to the owner over the network | The cap needs no new argument. But agents need a port and credentials for each other, and the owner still writes every byte. |
| Workers write parts to the spool, under quota that the owner reserved | Chosen. A task and its result are two small files, about 700 bytes for a part of 32 MiB. |
| One long segment for all agents, without planning ahead | Simpler. But every commit waits for the slowest task, and the standby and compaction would open 64 runs for one segment. |
| Workers also ship their parts, to any server | Not built. Every agent would need the tenant's rank on the link, and servers would have to accept parts that another stored. It gains nothing at 800 Mbps. |

Shared parts cannot be shipped from memory, so a job starts only when 128 MiB wait. A tenant whose owner keeps up
at under 60 MB/s never has one.

A worker checks the queue before each write, as an owner does, so a paused one can still write a part late. The
share of the cap that no quota may use was four parts. It is now 4% up to 8 GiB, and bounds one tenant's running tasks.

## Slices of a backlog

Counting the store's reads showed a second cause. Capture gives each backlogged stream the same bytes, so the streams
of one batch are far apart in time, and every segment in that span read the tenant's whole slice.

| 4 GB of log, one tenant at half, four agents in one process | batch bytes read for 2.09 GB written |
| --- | --- |
| one slice per tenant and batch | 10.0 GB |
| a new slice after 128 KiB if the next stream is over 2 s away; such slices bypass the block cache | 5.0 GB |

The two changes were not measured apart, nor was the remaining excess attributed. Small tenants then read whole blocks of 1 MiB.

## Result

`AgentScalingBenchmark` captures and seals a backlog of 1.2 GB per agent: 400 tenants on 120 synthetic servers, into a
file store in memory, without HDFS or a link. Each agent is a process on two vCPUs. The four counts ran side by side on an
otherwise idle machine of 32 vCPUs, and the commits alternated. Each cell is the median of three runs in MB/s, with their range.

| tenants | commit | 1 | 2 | 4 | 8 | efficiency at 8, by run |
| --- | --- | --- | --- | --- | --- | --- |
| one has half | 2d54825c | 91 (73–98) | 148 (146–148) | 206 (197–216) | 227 (211–232) | 36, 31, 30% |
| one has half | 0106f0a1 | 101 (89–109) | 209 (186–232) | 411 (324–423) | 789 (622–806) | 87, 100, 90% |
| Zipf | 2d54825c | 105 (98–118) | 191 (153–231) | 261 (214–315) | 467 (392–548) | 50, 56, 58% |
| Zipf | 0106f0a1 | 96 (85–103) | 186 (166–192) | 323 (278–348) | 570 (495–624) | 73, 74, 76% |

The large tenant meets 80% here. Its eight agents were 77 to 84% busy, against 25% before and 94% for one agent, so part
of the efficiency is a lower cost per byte, probably because each agent has fewer small tenants. That tenant now has 480 regions in the
benchmark of both commits; it had 20. The later commit also has other changes to capture and encoding.

Zipf tenants miss 80%, with agents 66 to 73% busy. The runs are too short for placement by load, and they come first, with
more compilation. One agent was 9 to 13% slower than before in each pair of Zipf runs; the cause was not isolated.

Not measured: the whole path to the repository with 1 to 8 agents and servers, and separate machines.

The next limit is the order of capture. A backlog's busiest stream gets no more bytes than the others, so a tenant on all servers
had 22% of its time resolved when 88% of the log was captured. Favouring delayed streams would let sealing and shipping
start sooner, but a slow stream would then take time from the other streams of its shard. It was not tried.

## Compaction

One thread of a tenant's server merged one group every 30 s. Groups chosen by each server from the whole log would
overlap as merges commit, so the log is divided into periods of 15 minutes, whose sizes no merge within them changes. A period
of 16 GiB or more, which is 19 MB/s, goes to the servers in turn. A tenant with a further group is queued again at once.
The rate was not measured.

## What went wrong

- Segments of a job were eight tasks long. With the simulation's tiny threshold they were so many that the standby missed
  its target in 5 of 500 seeds. They now have the size of any other segment. That only made the failure rarer: its cause
  was that a simulated standby worker ran four slices per poll, while a real one continues at once.
- Every timed-out task doubled its agent's suspension, so one restart excluded an agent for minutes.

## Check

In the cluster run above, a worker was killed after the first shared part. The owner repeated its task after the
timeout of 20 s, and the restore of 638,580 rows had no violation. 2 of 25 shared parts were remainders under 1 MB, because a task's size is an estimate.
