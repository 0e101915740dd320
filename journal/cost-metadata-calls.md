# Metadata calls and CPU time

## Problem

With 400 tenants, the NameNodes served thousands of calls a second, and each daemon had 350 to 540
threads. The NameNodes' audit logs gave the calls by path, and a sampling profiler the CPU time.

All cluster figures below are single runs on one busy machine: 3 agents and 3 servers, 400 Zipf
tenants writing puts at 10 MB/s, default intervals, one DataNode per site, 48 s after 45 s of warm-up.
That gives 28 segments a second. No restore was checked in them. A NameNode's metrics list each call
twice, once with the prefix `Overall`; these totals count it once, with the DataNodes' reports.

| calls per second, commit 6d87944 | |
| --- | --- |
| listings of catalogs | 1,045 |
| listings of idle ranges, one with each refresh of a catalog | 446 |
| listings of queues, parts and the quota ledger | 420 |
| files at the source: 3 per segment, and checkpoints and reports | 103 files |
| files at the remote site: 4 per segment, likewise | 131 files |

A file costs a create, an `addBlock`, 1.5 to 1.7 `complete` calls, a rename, a DataNode's report and
later a delete. With its two listings and its share of a checkpoint, a commit costs about 9.5 calls.
The HDFS client's RPC threads alone had 13% of the agents' CPU time and 16% of the servers'.

## Changes

| | source calls/s | remote calls/s | files/s | cores | threads per daemon |
| --- | --- | --- | --- | --- | --- |
| commit 6d87944 | 1,344 | 2,519 | 234 | 3.95 | 355 to 542 |
| notifications, one scheduler, shipping from memory | 249 | 1,065 | 143 | 1.88 | 154 to 217 |
| those, one commit per standby step, fewer reads of the spool | 199 | 794 | 111 | 2.08 | 182 to 223 |

The last run also had a new transport and a busier host. The changes were not timed apart, but the paths
separate their counts: notifications removed about 1,300 remote listings a second, shipping from memory
90 files a second at the source, and the standby's saved commit 29 files a second.

**Notifications** are topics in the data of each member's ZooKeeper node. Connections between the
processes would need a port and certificates at the source. A commit's content in the notification would
save its read, but batches would then be deleted on the word of ZooKeeper. An owner's commits to its own
tenants are not sent, because no other process follows them.

**Shipping from memory.** A segment stayed in the spool for under a second, while its batches were
durable too. Small parts inside their commit were rejected: at 83 MB/s, the smallest of 400 Zipf tenants
has parts of about 165 kB (computed), and commits are stored twice. One object of watermarks replaces
the commits of all tenants.

**Compaction** merges 40 segments instead of 12. Computed for 83 MB/s, the largest tenant's cells are
encoded once more instead of twice, and the median tenant's three times instead of four. This first
filled the 2 GiB heaps of three servers at that rate: a large tenant's segment has about five overlapping
parts, and two merges held 440 decoded blocks. The runs at 10 MB/s had one part per segment. A merge now
takes only the segments whose open blocks fit its share of the heap, about 50 parts, so the largest tenants
gain less than computed.

**Placement.** The first rule moved only a tenant smaller than the difference between two processes. It
stopped at 1.41 times the mean in the unit test. A large tenant may now leave a larger one, and a move
is kept while no report names its tenant. The test then reaches 1.2. On a cluster with 3 agents, 3 servers
and 6 tenants at 12 MB/s, three moves took place under load. Fulls afterwards sent under 6 kB each, so the
chains matched the source.

## One object for the standby steps

Each segment still cost the repository a part and two commits, and the reference load 2,099 calls a second.
A server now stores its tenants' completed steps in one object a second, and a tenant's next commit repeats
its step. Losing that object costs a replay. A step begins only from a watermark in the tenant's own log:
otherwise a successor that had not read the object would take an interrupted step for a new one.

Two single runs of 60 s: 4 agents, 4 servers, 400 Zipf tenants at 0.6 MB/s, default intervals, two replicas.
The host was overloaded, more so in the first, where steps fell behind and covered several segments, and
segments went through the spool. Its totals therefore do not isolate the gain. No restore was checked.

| per second | commit 2d54825c | with the changes |
| --- | --- | --- |
| parts stored | 30.3 | 28.8 |
| catalog commits | 44.0; two per part if the standby keeps up | 30.3 |
| objects of completed steps | | 2.3 |
| remote calls | 744 | 614 |
| source calls | 409 | 220 |
| creates and listings in the repository, which S3 would bill | 232 | 178 |

| change | gain alone |
| --- | --- |
| Completed steps in one object | About 11 calls and 3 S3 requests per segment, less 12 calls per object (computed). |
| A server stores its link presence every 3 s instead of 1 s | 4 files a second with six servers, or 26 calls. |
| Agents list snapshots in HDFS | The master's listing makes three calls for every snapshot of the cluster. With 160 snapshots and six agents, their directory took about 900 calls a second. A listing is now one call; not measured again at that size. |
| Concurrent refreshes of the watermarks share a listing | They took 60 to 90 listings a second while segments went through the spool. Not measured again in that state. |

## What remains

Both targets, 800 calls and 100 S3 requests a second, are missed: the run above had 834 and 178. By class,
with `addBlock`, `complete` and the DataNodes' reports assigned in proportion to the files:

| class | calls/s |
| --- | --- |
| catalog commits: a file, two listings and a delete each, and a read because creates took over 250 ms | 310 |
| parts | 160 |
| status reports at both sites | 125 |
| capture shards | 100 |
| the standby's check of each tenant's tables, tenants' keys, polls of queues | 26 each |
| other | 60 |

The reference load has about 39 segments a second, and each RegionServer with its DataNode adds 1.8 calls.

**The roofline.** A synced file with two replicas costs at least five calls and a delete, and a conditional one a
rename and a listing more. With a part and a commit per segment, 39 segments cost 546 calls and 117 S3
requests a second before anything else, and 120 RegionServers add 220 calls. An age of 20 s forbids much fewer
segments. So the bottleneck is one commit per tenant and segment, and no tuning of it reaches the targets.

| option | gain per segment (computed) | why not |
| --- | --- | --- |
| No listing before a commit | 1 call, 1 request | After a rollback of the store, every active tenant would write a stray commit. |
| A checkpoint every 64 commits instead of 14 | 0.6 calls | A successor would read four times as many commits. |
| Keys cached for 5 minutes | 0.6 calls | A server would use a lost key ten times as long. |
| Parts inside their commit | 8 calls, 1 request | At the reference load the smallest part has 165 kB, and a commit is trimmed before compaction takes its part. |
| One object with the parts and commits of many tenants, at two a second per server | nearly all | It reaches both targets. Every writer of a tenant would need the shard's log, and each tenant's key, erasure and damage a place in it. Not built. |

## Ten times the size

`CaptureBenchmark`, a component benchmark, with 4,000 tenants, 1,000 servers, 833 MB/s and 12 agents in one
JVM on an otherwise idle machine of 32 vCPUs. Three alternating runs of 90 s from an empty spool:

| | captured MB/s | sealed MB/s | creates/s | cores |
| --- | --- | --- | --- | --- |
| commit 6d87944 | 674, 645, 659 | 265, 398, 393 | 327, 446, 468 | 28.0, 25.7, 24.8 |
| with the changes | 735, 802, 789 | 480, 600, 534 | 118, 128, 127 | 27.5, 26.9, 27.2 |

The benchmark divides by the nominal 90 s, and these runs overran it, so all rates err high. The worst age
grew in every run: the machine's CPU time is the limit. At 250 MB/s a profile has 28 ms per MB: sorting and
encoding 22%, zstd for batches 15%, the collector 10%, the compiler 10%, batch I/O 9%, and decoding commits
6%. Uncompressed batches would save the 15% and double the batch I/O; that was not tried.

One agent still seals a tenant, and one server receives it. Other agents could encode its parts, but the
owner would read them back and send them, which leaves it about 40% of the work (estimated). Scaling
further needs parts that any agent uploads to any server. Neither was built.

`status` with 4,000 tenants is not measured on this release. `CommandBenchmark` ran on build 9dd1cd3d, with HDFS in memory
and five shared cores at a load average of 140 to 300. It was stopped after six minutes, when about 240 tenants had a standby.
