# Large tenants recovered slowly after a restart of all agents

## Problem

Build 291d9162 ran on separate machines with 2 agents, 400 tenants, 25 MB/s, a `log.cap` of 200 GB and a full.
Both agents were restarted with SIGTERM, 20 s apart. The largest tenants made no progress for 65 to 105 s, and nothing was logged.

| second of the run | worst age, s | p99 | median | retained MB |
| --- | --- | --- | --- | --- |
| 1570 | 18 | 18 | 18 | 54 |
| 1590 | 30 | 29 | 25 | 136 |
| 1610 | 50 | 45 | 31 | 387 |
| 1626 | 66 | 58 | 20 | 808 |
| 1646 | 86 | 68 | 11 | 662 |
| 1666 | 106 | 15 | 10 | 332 |
| 1678 | 18 | 17 | 12 | 170 |

## Hypotheses

| hypothesis | result |
| --- | --- |
| A wait for the dead process's quota or part reservation | Excluded by reading. A quota belongs to a tenant and has no lease. A reservation exists only in its owner's memory. |
| A partial upload that the server holds | Excluded by reading. An interrupted upload is freed when another needs its memory, and a full buffer fails the shipment with a warning. |
| A sealing task sent to the dead agent | That build had no shared sealing. |
| Throughput below the write rate | Fits the samples, but is not proven. |

Every tenant was slow at first: the median age stayed at 20 to 32 s for about 45 s, while retained bytes grew by 13 MB/s.
The large tenants then recovered at different times, which one timeout would not explain.

A shortage of throughput looks like a stall of the largest tenants. Their backlog becomes segments of up to 256 MiB, a recovery
point advances only by whole segments, and the link sends the [smallest backlog first](link-target-order.md).
The samples do not show whether sealing, HDFS or the link was the bottleneck: their link counter is invalid after a restart.

## Attempts to reproduce it

Build 9dd1cd3d on five cores of a busy machine: 2 agents, 1 server, 8 writing tenants, 4 MB/s, default intervals, the same cap,
and repeated fulls of a 300 MB table. One run each, sampled every 3 s. No restore was checked.

| fault | result |
| --- | --- |
| SIGTERM and restart of both agents, 20 s apart | The worst age was 15 s, against 13 s before. |
| Both agents down for 41 s | 9 s after they were ready, four of nine namespaces had recovered; after 12 s, all had. |

No code was changed. Since 291d9162, [all agents seal a large backlog](capture-shared-sealing.md), a delayed seal no longer waits for
the next interval, and the session timeout is 6 s instead of 15 s. The restart was not repeated at 25 MB/s, so the delay may remain there.
