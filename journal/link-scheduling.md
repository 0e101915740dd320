# One budget and one order across agents

## Problem

Any number of agents share one link. `link.bandwidth` must bound their sum, the link must stay full,
and the order (live log, smallest backlog, fulls) must hold across agents. It must also hold when the
real link is slower than configured; a token bucket alone then moves the queue into socket buffers,
where no priority applies.

## Where to decide

| option | verdict |
| --- | --- |
| A fixed share per agent | Not work-conserving: one huge tenant would get 1/N of the link. Not built. |
| Demands exchanged through ZooKeeper or the spool | About a second of lag, and it stops with ZooKeeper. Not built. |
| A delay target per class, with no messages | Cannot order hundreds of backlogs, or enforce a budget below the link's rate. Not built. |
| An arbiter at a server grants credit | Built. It is needed only while the link is up, so it adds no failure mode of its own, and it has no state worth handing over. Costs one round trip before a transfer's first byte. |

Known limit: agents that reach different sets of servers can pick different arbiters, and each grants
the whole budget.

## The window

Bytes between a grant and the report of their delivery are limited to the delivery rate times
(2 × base round trip + 350 ms). Figures are from `LinkArbiterTest`'s simulated link (80 ms; 5, 0.25 and
2 MB/s in turn, under a 10 MB/s budget).

| version | goodput | queue in the network |
| --- | --- | --- |
| Rate = maximum of 8 samples | not recorded | 839 ms, failing the test's 500 ms |
| + mean instead of maximum behind a queue | 89% | not recorded |
| + grants paced at 1.25 × the rate behind a queue, 3 × otherwise | 98.3–99.5% | 52–169 ms at the end |
| The same, with the mean only above 175 ms of queue | 96.5–98.5% | peaks of 1 to 24 s |
| The same, with the mean above 22 ms and a 150 ms burst | 93.6–98.1% | peaks of 240 ms |
| **Chosen:** mean above 22 ms, 100 ms burst | 98.7–99.9% | peaks of 217 ms |

The wrong guess was that a maximum filter would do, as in BBR. Reports travel behind the data, so
they arrive in bursts, the maximum overestimates, and the longer queue makes the bursts larger. The first
version still showed 98.8% on the real emulator; only the simulation showed its queue.

Judging the queue by the latest round trip made one late report count as congestion. At a load average
near 90, in parallel runs at 80 Mbps and 80 ms, that cost 71% overall against 81% without pacing. The
minimum over each 250 ms sample replaced it.

When the link slows a hundredfold, the old window is already in the socket, and at 2 Mbps 25 MB take
100 s. The agent therefore resets a connection whose data is unacknowledged for `link.timeout`, the
arbiter divides its estimate by 8, and transfers resume in priority order.

## The ramp after an outage

In data/tamsin.csv the link needs 2.6 s to fill after it returns. An outage looks like a sharp slowdown: each
silent agent divided the estimate by 8 again, and behind a queue the empty samples had already averaged it to zero.
Now the estimate becomes an eighth of the last one that deliveries confirmed, however many agents fall silent.

Seconds of link time lost, in `LinkArbiterTest`'s deterministic simulation with its agent count varied:

| agents | budget | link | before | after |
| --- | --- | --- | --- | --- |
| 1 | 5 MB/s | 5 MB/s | 0.89 | 0.89 |
| 3 | 5 MB/s | 4.5 MB/s | 1.75 | 0.96 |
| 8 | 100 MB/s | 100 MB/s | 1.32 | 0.67 |
| 8 | 100 MB/s | 90 MB/s | 2.84 | 0.77 |

Keeping the whole estimate would flood a link that really did slow. A new arbiter still loses 1.8 s at 100 MB/s.

## Catch-up order

`LinkBenchmark`, 80 Mbps, 80 ms, 100 Zipf tenants, 30 s of backlog, three parallel pairs of runs:

| order | median tenant | 90% of tenants | all |
| --- | --- | --- | --- |
| Oldest segment first (commit 4901690, `-Dtallow.link.oldest-first=true`) | 21.7, 21.3, 21.6 s | 31.1, 31.6, 30.7 s | 32.3, 32.1, 31.5 s |
| **Smallest backlog first** | 7.7, 6.8, 6.5 s | 17.0, 16.1, 15.7 s | 32.9, 32.0, 31.8 s |

The total is the same, and the median tenant is back three times sooner. The bound for the median is
3.8 s; the rest is warm-up and the last commit, which do not grow with the backlog. With only eight
segments per tenant, oldest-first finishes small tenants early in the last eighth; a real outage has
thousands, so the gap is wider there.

Smallest-first alone is unfair to steady writers: a tenant that writes 99% of the link in small
segments always has the shorter queue. So caught-up tenants are ranked by recent usage plus queue.

## Part names stay at the server

The first design returned each stored part's name for the agent to cite in its append. That would let
an agent cite any object, which expiry would later delete. Servers now remember stored parts by size
and checksum and hand each out once. A server restart costs the parts of uncommitted segments again.
