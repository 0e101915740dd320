# One tenant, or one full, must fill the link

## Problem

On separate machines, the catch-up took twice its bound once only the largest tenant was late, and the
link was 80% busy during a full. On loopback, `LinkBenchmark` had shown 99.7% for one tenant.

## Reproduction

Loopback lacked two limits. `SlowStorage` adds 3 ms per HDFS round trip and 20 MB/s per stream. The
emulator can now limit each connection, as TCP's window does: Linux's default send buffer of 4 MB
allows 30 to 65 MB/s at 60 ms. The emulator itself had a fixed receive buffer of 128 KiB, which by
calculation allows about 40 MB/s at the 3 ms between machines. It now keeps that only on loopback.

## Log

One tenant, 800 Mbps, 60 ms, parts of 13 MiB. Figures are steady goodput. Ranges are over three runs on
a quiet machine; single figures are from a loaded one.

| version | 30 MB/s per connection | no such limit |
| --- | --- | --- |
| 0.1.0 (8c9f317) | 29.8–29.9% | 83.5% |
| + five connections per server, with 0.1.0's 128 MiB of parts in memory | 65.9–66.1% | |
| + 192 MiB of parts in memory, at most 3 s of the link | 97.8–99.6% | 99.7% |

With 400 tenants 0.1.0 reached only 57%: the arbiter grants to the smallest backlog, and that tenant's
one connection cannot take the credit.

Credit goes to a tenant's oldest part unless its connection has 1 MiB unacknowledged. Plain round robin
would delay the oldest segment fivefold on a link that is slower than configured.

The backlog merge, the first suspect, was not the cause. It leaves the head of a moving queue alone. But
a part that it had replaced counted as a failure, which limited the tenant to one shipment until its
next append; that no longer happens. The gain was not measured.

## The wrong assumption: the size of parts

A second run on separate machines was full for 45 s, then again gave the largest tenant 20 to 30 MB/s
of gain. The first run's samples show 2.2 GB drained for 175 s of its log, so that log hardly
compresses, and its parts have 32 MiB, not 13. A part is in the agent's memory while one stream reads it
and one stores it, about 4 s, so the rate is the memory divided by that time. With
`-Dpart.mebibytes=32`, no limit per connection, and one run each on a loaded machine:

| version | steady goodput |
| --- | --- |
| 0.1.0 | 41% |
| default settings | 45%, 47% |
| `link.send-buffer=400MiB` | 68%, 69% |
| 5 s of lookahead and `link.send-buffer=640MiB` | 88% |

Smaller parts were rejected: a segment's parts overlap in keys, so restores and the standby would merge
three times as many runs.

## Reading a part in ranges

At 20 MB/s per stream and five connections, a part of 32 MiB is read for 1.7 s, sent for 1.1 to 1.7 s and stored
for 1.7 s. Filling 100 MB/s therefore takes about 500 MB. Reading it in parallel ranges of 2 MiB cuts that to
about 350 MB, and removes the transient copies of a whole part. Freeing a part once it is sent was rejected:
the agent's limit is also what keeps it within `link.receive-buffer`.

Steady goodput with 30 MB/s per connection, the versions side by side. The machine was far overloaded, so only the
order means much. In the last three rounds, agent, server and emulator shared a heap of 2 GiB.

| version | load average 90 | 160 | 185 | 310 |
| --- | --- | --- | --- | --- |
| whole reads, 3 s, 400 MiB | 65% | 59% | 58% | 55% |
| + ranges | 89% | 78% | 69% | 62% |
| + 4 s of lookahead and 512 MiB (chosen) | | 86% | 77% | 63% |

Three earlier pairs of half the length gave 30 and 35%, 56 and 62%, 54 and 74% for the first two rows. Dividing all sizes and
rates by eight did not escape the load: every version gave 43 to 51%.

## Fulls

A worker read, encoded, sent and waited for the receipt in turn. One server decoded and stored all of a
tenant's chunks, with one commit each under one lock. Hashing gave some agents twice their share of a
table's 32 ranges.

Now a chunk is uploaded in the background to any server, and a small request commits it at the tenant's
server, in order and in groups. That server checks that the object exists. Ranges are dealt in turn.
Chunks that are compared still go to the tenant's server, one per range at a time.

| version, 8 agents, 35 MB/s of live log | link busy in the transfer | time ÷ bound of 34 s |
| --- | --- | --- |
| 0.1.0 | 86.2–95.7% | 1.58–1.94 |
| all changes, 8 servers | 98.4–99.9% | 1.18–1.20 |
| all changes, 3 agents and 1 server; one run of a shorter full | 99.8% | |

The last row shows that background sending suffices while one server keeps up. The changes were not
measured apart otherwise. The remaining 6 to 7 s are the polls that start a full, the first chunk, and
the last commits. On separate machines, with real snapshots, they were about 25 s.

## Servers

measurements-0.2.0.md has the figures. Fulls scale. Log does not scale well, because a tenant's parts go to one
server, which remembers them until their append: the busiest server decides. Spreading them would need
agents to cite stored objects, which link-scheduling.md rejects.

## Found on the way

- Listing seal requests threw while the cache held an expired one, so early seals stopped.
- A cluster test of a lowered `log.cap` saw no event. A gap without an eviction recorded no start of its
  re-baseline, so the idle tenant's next breach only extended the old event.
