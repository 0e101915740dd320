# Streaming fulls, and the waits of a restore

## Problem

On six agents and six servers of four cores, an unchanged full ran at 255 MB/s after 25 s of snapshots, and a restore at 100 to 390 MB/s.
The targets are 1 GB/s and 1.2 GB/s. The CPU rooflines were above both, so most of the time had to be waiting. Those machines were not profiled.
Locally, the collector took about half as many samples as an agent's readers, because each chunk lived as 16 MiB of cell objects.

## Changes

| change | gain by itself |
| --- | --- |
| Both sides stream a chunk's digest, and the agent reads on while the server checks. A chunk that differs is read again. | 26.2 s to 20.2 s |
| A range of shared chunks takes one commit instead of two, and cheap chunks wait 20 s for theirs instead of 5 s. | 26.2 s to 23.0 s; 19.0 s with both |
| Restored ranges that end together on a server share a commit. | 48 commits from six servers, at 3 ms per round trip: 4.2, 2.6 and 2.6 s to 1.0, 0.9 and 0.8 s |
| A restore created a bulk loader for every range, because each range had a new pool. | 5% of the loading threads' samples before |
| HBase's client backs off to 10 s between polls of a procedure, so it notices a snapshot of 9 s after 18 s. Short waits restart that backoff. | not measured |
| Snapshots are [planned and opened in parallel](restore-large-tables.md); first fulls stream; a server restores eight ranges instead of four. | not measured |

The first two rows are one run each of `FullBenchmark`, side by side: 880 MB in 220 ranges of four chunks, on 6 + 6 processes in one JVM. Storage had 3 ms per round trip and 2.5 MB/s per stream,
which bounds the time at 7.3 s. Three attempts on a machine at a load average of 150 to 450 gave only noise.

## Result

[Performance](../docs/performance.md#fulls-and-restores-of-one-table) has the method. These are the three runs of 6d87944 and of f4bfc130, in order.
In the second run of 6d87944, the host withheld about 9% of the CPU time.

| 3 GB on 3 + 3 | 6d87944, s | f4bfc130, s | its median CPU seconds: agents, servers | roofline on 24 + 24 cores |
| --- | --- | --- | --- | --- |
| unchanged full | 17.8, 21.5, 17.3 | 7.8, 8.3, 7.3 | 20, 17 | 3.6 GB/s; `full.read-rate` allows 1.8 |
| full after updates | 22.5, 24.6, 20.7 | 13.0, 12.8, 14.0 | 29, 53 | 1.4 GB/s |
| first restore | 12.1, 16.4, 12.7 | 11.0, 10.5, 10.5 | 8, 44 | 1.6 GB/s |
| restore with log | 9.0, 12.0, 10.5 | 9.4, 9.1, 8.3 | 6, 47 | 1.5 GB/s |
| restore of a new full | 9.0, 9.6, 7.1 | 6.6, 6.8, 6.8 | 4, 29 | 2.5 GB/s |

**Neither target has been shown.** The whole commands ran at 385 MB/s for the unchanged full and at 286 to 441 MB/s for restores, on half the target's cores.
The restore with log is within the spread of the old one, and restores use as much CPU as before.

The servers' cores are busy for 2.4 s of the fastest restore's 6.8 s. The rest includes the command's start and five HBase procedures in sequence, which were not timed apart and do not grow with the bytes.
In a profile of the loading threads, decoding was 45% and HBase's HFile writer 20%.

`StandbyBenchmark` applied 1.5 GB at 300 and then 395 MB/s, with six servers in one JVM, beside the runs of `FullBenchmark`. That misses 500 MB/s, and its jobs were not changed.
The second step's 22 CPU seconds allow 1.7 GB/s on 24 cores, so the probable limit is waiting: a job of 32 MB parts has [at most 33 ranges](standby-jobs.md), and each reads, writes and bulk-loads its slices in turn.

## Not built

- Taking over a slower server's ranges. Shares are equal, so the slowest server decides a restore's time. Without durable claims, two servers would often load one range.
- Passing untouched blocks to the HFile writer. Chunks are columnar, so every cell must be built.
- Reading a standby range's next slice during its bulk load, which doubles the open blocks.
