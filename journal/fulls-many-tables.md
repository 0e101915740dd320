# Tenants with many tables

## Problem

With 0827f16c on a busy machine, a full of 300 small tables took 135 s, and their first standby 175 s. The target is 30 s for each. One snapshot of 2,000 regions stalled for 3.5 minutes.

## Changes

| step | before | now | measured alone, at a load average near 100 |
| --- | --- | --- | --- |
| snapshots | one table at a time | 16, by `full.table-concurrency` | 300 in 12 s, and in 7 s without a flush |
| standby tables | one at a time | 32; swaps 16 | 300 in 28 s, bound by the master's procedures |
| a load's image | a pin, a manifest and a log index for each table | one for the load | found by stack samples; not timed alone |
| a comparison's chain | the same for each table | one for the tables of a cut | 47 s for a second full before; not timed after |
| proofs of net changes | one thread | eight key ranges | not timed |
| a snapshot's lost reply | retried by the cleaner's pass, every 10 minutes | by a chore, after 30 s | `SnapshotPinIT`, with the cleaner off |

Raising `full.concurrency` instead would not help: it is divided among the agents, and one agent takes all of a tenant's snapshots.
A retry sooner than 30 s would repeat the request for every slow flush, on a RegionServer's three snapshot threads.

## Result

One run on an idle machine, with two RegionServers, agents and servers, and 100 rows a table:

| | seconds | target |
| --- | --- | --- |
| first full, which took its snapshots twice because of the inclusion's gap | 23 | met |
| first standby, from the full's completion until `tallow wait` returned | 118 | missed |

On the busy machine it took 90 s before the image was shared. With 100 tables afterwards, creation took 30 s and loading 18 s, where
threads waited for bulk loads and for their 96 MB of the heap budget. Each claim of a share also reads and decodes all records of its job.

## Where the first standby waits

One later run, at a load average of 330 to 410 on 32 cores, with stack samples of both servers every 4 s. Its seconds are inflated, and only the shares mean anything.

| phase | seconds of 154 | threads waited for |
| --- | --- | --- |
| creating 300 tables | about 105 | The master's procedures, 10 s each. In the one sample of the master, 13 of its 16 procedure workers waited in `RecordWriter.write`, for `MasterJournal.beginGeneration` or `complete`. |
| loading them | about 40 | bulk loads; up to 4 of a server's 9 threads for the heap budget of a 1 GB heap, and up to 3 for `JobWorker`'s lock, which a claim holds through its synced write |

So the serial step is the plugin's journal, and not the applier. One thread writes each DDL's intent, generation and record, and moves the continuity counter twice for each write. The remote master does so for standby tables too.
Creating the same tables at the source, with the stock client, took 146 s.

It is not fixed. The options are a group commit in `RecordWriter`, which would also speed up tenants' DDL, or no records for namespaces with a standby's fence. Both change the evidence by which capture detects a loss, and need its fault tests.
A smaller reservation for small tables would shorten only the second phase.

## Left

`LogIndex` still opens every part before a restore's first row, 32 at a time. To skip parts, the catalog would need their tables and key ranges.
An attempt whose request has become obsolete still takes all of its snapshots before it starts again.
