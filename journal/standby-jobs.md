# Large steps and loads on all servers

## Problem

One server applied a tenant's whole backlog or baseline, in steps that did not overlap. Any failure began a baseline
again, and a re-baseline dropped the copy first. The goal is 500 MB/s on six servers of four cores.

| roofline | one server | six servers |
| --- | --- | --- |
| CPU, at the 85 to 130 MB/s per core of standby-lag.md | 340 MB/s | 2,000 MB/s |
| eight HFile streams of 20 MB/s per server | 160 MB/s | 960 MB/s |
| the same for parts of 32 MB, which are divided into at most 33 ranges | 160 MB/s | 660 MB/s |

Each range decodes at least one block of every part, so more ranges would mostly decode blocks again. Slices first had
16 segments, but a large tenant's segment has about five overlapping parts, each with a block in memory for every
thread. Steps and slices are now bounded by those blocks, and a job has about one range per MB of an average part. Parts
under 25 MB therefore put this roofline below the goal.

## Sharing a step

| option | result |
| --- | --- |
| Send the ranges of each 512 MB step to all servers | A barrier and two commits about every second. |
| One step over the whole backlog | A range merges hundreds of runs, which needs a second encoding on local disk. |
| Ranges advance through time slices and store only their completion | A replay must merge slices whose repairs it cannot know. |
| Ranges store their progress after every slice | Chosen. A replay is exactly one slice, under the rules of a step. |

That progress is in a table of the standby. In the catalog it would be about 30 contended commits per second, and at
the standby it is lost only together with the cells. Other servers write under the session of the tenant's fence. A
range is claimed once per epoch, so after a failure or a lost server, the usual new fence precedes its replay.

The rate on six servers is not measured yet. One run of `StandbyBenchmark` with six servers as threads of one cold JVM,
on a host at a load average of 30 to 65, applied 1.5 GB at 176 MB/s with 49 s of CPU. That says little about separate
machines. In its profile, parsing HBase's XML for each bulk load took 6% of the workers' samples, so loaders are now used again.

## Re-baselines

| option | result |
| --- | --- |
| Repair the copy by differences | Needs no space. It reads both sides, leaves a tombstone for every removed cell, and needs a major compaction wherever the copy has a tombstone that the source lacks. |
| Write HFiles first, and load them into a new table at the end | Readers see a partial table. |
| Load staging tables and clone their snapshots | Chosen. It needs room for two copies, and each table is missing for a few seconds. |

At first the staging tables were dropped after the sync point advanced, and `TableChangeIT` found them in the namespace.

## Commits

Each step committed its target and then its watermark, at about seven NameNode calls per commit. The standby already
recorded the target too. A short step now records it only there, with the watermark from which it began, and the next
epoch commits it if the step was interrupted. Committing the target together with the received segment was rejected: after
a rollback of the repository, a new segment could raise the target past the standby's and hide the rollback.
