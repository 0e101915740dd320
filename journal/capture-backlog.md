# A backlog that filled the shards did not drain

## Problem

At 83 MB/s under a cap of 200 GB, capture never recovered from a delay of 100 s
(scale-separate-machines.md). A shard also moved only about 10 MB/s there.

## Reproduction

`CaptureBenchmark` runs the production capture and sequencer of four agents on generated WALs (400
Zipf tenants, 120 servers, 83 MB/s, 100 s behind at the start), with HDFS modelled as 3 ms per round
trip, 20 MB/s per written file and 50 MB/s per read. With the old code the worst age rose from 107 to
186 s in 100 s. `BacklogWorkTest` is the small, step-driven form: one log of 200 MB, captured live and
as a backlog.

## Causes

The streams of a shard got equal bytes, so quiet servers ran ahead of the busy ones. Their slices
could not be sealed, and filled the shard. Three rules then made it worse:

| rule in a full shard | cost | now |
| --- | --- | --- |
| Only the most delayed backlog is read, but streams without a backlog go on | one stream per commit; the shard stays full | all streams are read over one window of time, twice as long as the most delayed one covers in a round |
| Any shard above a quarter makes every tenant due, and every collector read every queue | a seal per tenant and pass, of almost nothing | only sealable bytes count, and only tenants whose slices have an eighth of the shard behind them are due |
| Every batch that is a quarter sealed is copied, slice by slice | three bytes copied per byte freed, repeatedly, on the capture thread | that threshold applies to stalled tenants only; log that waits for a backlog is copied if three quarters are sealed; reads are concurrent |

A fourth cost appeared in the design: a pass takes half of the free space, so a nearly full shard made
a series of ever smaller passes. It now waits for the next interval.

| `BacklogWorkTest` | old, live | old, backlog | new, live | new, backlog |
| --- | --- | --- | --- | --- |
| batch bytes written, MB | 206 | 375 | 107 | 115 |
| files created | 4,951 | 3,032 | 2,918 | 2,140 |
| storage calls | 21,966 | 15,997 | 14,015 | 9,273 |

Holding back whole shards behind the slowest stream of any shard was rejected: one server whose WAL
cannot be read would then stop tenants that never had a region on it.

## Overlapping read, write and commit

Starting the next pass before the previous one commits was rejected. The barrier for region openings
relies on pass n + 2 beginning after pass n was seen committed. Instead one pass reads in rounds, and
stores up to eight batches, three at a time, behind a single sample and commit. The collector reads
the tenants' queues during the pass, shards are refreshed concurrently, and the interval runs from
start to start.

## Retained bytes (T8)

With 400 tenants and a four-minute outage, the peak was 0.53 bytes per raw byte against a bound of
0.48. The excess was batches: uncompressed, and kept for up to two seal intervals, because a collector
read another agent's queue only once per interval and deleted a pass later.

Slices are now zstd frames at level 1. Faster levels have no entropy coding, and so cannot shrink
random text at all; they were not timed. The collector reads a queue when its seal is due, and runs
just before the pass that deletes the batches. The same run then peaked at 0.476 (578 MB for 1,213 MB,
link ratio 0.436, one agent, a table of 100 MB instead of 500 MB). The two changes were not measured
apart. During its catch-up the spool held 32 MB of batches and 1.6 MB of commit logs, so what remains
is one seal interval of log that is both in batches and in segments.

Compressing and decompressing batches takes 9% of an agent's CPU time.

## Rolling upgrade

The first plan was to stop all agents for this upgrade. An agent of 0.1.0 fails on the new field of an
extent, seals nothing, and its tenants would get a gap once they had filled half of a shard. Batches
are therefore compressed only while no such agent is a member.

## Result

On an idle machine, with every change, the worst age in `CaptureBenchmark` peaked at 123 s and was 15 s
after 65 s; the old code was at 149 s and rising. The age rises at first in both, because below half of
a shard the streams share a pass equally and quiet servers catch up first. With only the first commit
(the three rules, compression and overlapped batches, which were not measured apart) it was 38 s after
100 s, on an overloaded machine, and sealers mostly waited for part writes. Parts are now written
beside the encoders, and a backlog's segments have up to eight parts.
