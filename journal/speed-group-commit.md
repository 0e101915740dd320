# The servers' group commit

## Problem

At [full size](scale-time-breakdown.md), 550 of a receipt's 950 ms came after the frame's arrival, and a commit took 195 to 264 ms, 0.8 to 1.9 s in the slowest 1%.
A later run had servers that lost 38 to 48% of their CPU time. Their commits took 1 to 6 s, their tenants stayed with them and aged to 69 s, and the full waited for them too.

The limit is one synced write through three DataNodes and three calls of 2 ms, about 30 ms. A commit writes three files and reads one, so it touches up to nine DataNodes, and its time is the slowest one's.

## Method

All runs shared one machine with other work, at a load average of 50 to 280 on 32 cores. Versions in one row ran side by side. The drivers were scratch programs.

| | set-up |
| --- | --- |
| A | The real receiver on HDFS with eight DataNodes and three replicas. 67 Zipf tenants send 4.5 MB each 750 ms, from six agents with lognormal delays. Each DataNode is stopped for a fifth of the time, in lognormal pauses of up to 1.4 s. The old code then has the full size's figures. |
| B | The same traffic, on a store whose calls sleep. A commit takes about 240 ms. In B1 the frames of a pass arrive over about 600 ms, as at full size, and in B2 over 250 ms. |
| C | A dev cluster with three servers, 60 tenants and 5 MB/s. Signals stop one server for a part of each period. |
| D | Six processes commit to one log on a store whose calls sleep, with a window of 96 chunks that are dealt in turn. |

## Changes

Times are in ms from a frame's arrival to its receipt. The *last* frame of a pass is the worst tenant's.

| | change | run | before | after | cost |
| --- | --- | --- | --- | --- | --- |
| 1 | Hedged writes of packs and commits, and reads of commits | A, load 49 | median 406, p99 1,690; last 197, p90 776 | 382, 646; 171, 317 | 7% more NameNode calls per commit |
| 2 | Two commits overlap | B1, against one lane of the same build | last 307, p90 489 | 255, 367 | 2% more commits |
| 3 | The pack, its copy and the cache are written at once, and the copy is not staged | B1 | last 323 | 307, within the noise | one call fewer; on S3, one PUT less in sequence |
| | 1 to 3 together | A, load 130 | median 484, p99 1,643; last 301, p90 1,040 | 465, 1,070; 268, 497 | 8% more calls |
| 4 | A commit starts 50 ms after two thirds of the frames | B1 | median 488 | 405 | 8% more calls |
| | | B2 | median 536; last 339 | 348; 278 | 2.0 commits a pass instead of 1.2 |
| 5 | A slow server's work moves | C | see below | | |
| 6 | After a takeover, a step reads the last packs instead of folding | a unit test | 80 reads for 40 packs | 11 | |
| 7 | The servers commit a full's chunks in order | D, one process at half speed | 14.5 chunks/s; its commits 20 s | 24.8; 2.2 s | with equal speeds, 25.8 instead of 27.9 chunks/s, and 2.6 calls a chunk instead of 11.8 |

With six receivers at once, run A saturated the disk, and no version was faster than another: a hedge needs a DataNode that is not slow.

### Overlapping commits

A pack's number used to be the log's sequence, so any other append invalidated it. The writer now numbers packs itself, and each append names the least number that is still open.

That check had also protected something else. After a commit with an unknown outcome, the repeated frame is in a later pack, under the same frame number, and readers prefer the later pack. Committing that pack for its other tenants would have turned the committed frame into a loss.
So a pack is dropped whole if one of its tails has moved. `OverlappingCommitTest` has that history.

### A slow server

The [agents' detector](speed-slow-agent.md) decides. A second threshold was added, because a server with 62% of its CPU time had commits of four times the others'.

| stopped | worst age, s: typical; maximum | worst standby lag, s | load |
| --- | --- | --- | --- |
| 2.9 s of every 3 | 1.0; 8.0 | 1.7; 14.4 | 277 |
| 0.45 s of every 0.5 | 0.8; 6.1 | 1.5; 8.7 | 228 |
| 0.95 s of every 1, two runs | maxima of 7.9 and 6.5 | maxima of 21.9 and 8.1 | 150 |
| 0.2 s of every 0.3: nothing was late, and nothing moved | 0.8; 1.7 | 1.6; 3.2 | 207 |
| all three, 0.45 s of every 0.6: nothing moved | 1.5; 5.9 | 3.5; 8.5 | 185 |

These runs precede changes 4 and 6. The maxima are the seconds until the move. The return of the work cost 1 to 3 s, and once 8 s at a load of 234; that cause is unknown.

`bench live ci --servers 3` then ran beside a full, with one server stopped for 2.9 s of every 3 during 45 s. No run had a wrong row; the first two missed the write rate.

| build | worst age, s: median; maximum | worst lag, s: median; maximum | load |
| --- | --- | --- | --- |
| all changes | 1.6; 11.6 | 2.4; 12.9 | 152 |
| 43b28150 | 1.5; 10.8 | 20; 55 | 182 |
| all changes | 1.1; 12.2 | 1.7; 14.2 | 81 |

**So the standbys gained, and the greatest age did not: it misses the target of 10 s.** In the last run the refusal reached the agent one period after the detection. Frames had timed out by then, and seven ranges crossed as segments.
The server now ends its sessions within 15 ms of the detection. One run of that, at a load of 224 and stopped before its checks, peaked at 10 s. The other servers know of the slowdown at once, and could tell the agents.

The first version lifted its refusal for seconds at a time. It compared the other servers' presence records with a time after reading them, and a server that runs for 0.1 s in 3 needs longer for that than they last.

A takeover made each standby fold its tenant, with two requests for each pack of the other server. In one run of C a standby lagged by 22 s, which led to change 6. It may also be why a killed server's standbys [lagged by 32 s](failures-results.md).

## Options

| option | result |
| --- | --- |
| Wait at most 220 or 150 ms for other tenants | B1: the median is 375 and 316 ms instead of 476, for 38% and 73% more calls. The last frame gains nothing. |
| Do not wait for tenants whose last frame was late | B1: 453 ms, for 13% more calls. Which agent is late changes too often. |
| Append to an open file | Not built. After a power loss its replicas have no readable length until a lease recovery, and a file's size and time identify a commit for the detection of rollbacks. |
| Create the next commit's file in advance | Not built. It saves one call of seven: Hadoop sets a pipeline up only with the first bytes. |
| Hedge every object | The cap reserves no second copy of a batch or a part. |
| One server commits a full's chunks | It needs calls between servers, and a new owner after each failure. The queue is only a hint, in the existing notifications. |

## What still stands in the way

- **The target of 0.3 s at the median is missed**, at 0.35 to 0.41 s. A commit costs about 17 NameNode calls, so more of them need a cheaper commit, which is the open file.
- A commit of a pack of up to 8 MiB holds the log while that pack is written, so a hung write delays the next commit until its hedge, by 1 to 2.5 s.
- A tenant still has one frame in each commit.
- A standby whose step needs the repository's image, or is over 30 s behind, still folds with a request for each pack.

[At full size](speed-full-size.md#what-only-the-full-size-showed), moving a server's work did more harm than a third of the speed, so the second threshold is gone and a server leaves only below 0.2.
