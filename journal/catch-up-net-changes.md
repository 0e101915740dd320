# Net changes first

## Problem

Catch-up was near the bound for shipping the whole log, yet the largest tenant's recovery point kept
ageing for about 22 h after a 36 h outage (computed). Only sending less first can shorten that.

## What may be deferred

A put may wait only if every cut from the end of its range on resolves the same without it, whatever
the base and the later log hold. The agent sees neither.

| option | result |
| --- | --- |
| Run the resolver over the range and send its output. | Wrong. A put under an earlier tombstone returns when a purge drops only the tombstone, and a newer version with a cell TTL expires. |
| Defer only puts under a later tombstone or with the same key. | Provable from the range alone, but counters and hot keys gain nothing. |
| Also defer excess versions. | Later version deletes and raised limits are safe, because the plugin logs what they expose. An earlier version tombstone with exactly the newer put's timestamp is not. |
| Let the server check the base on arrival. | Scattered keys would read a whole table before the cut counts. Not built. |
| Send a key-only placeholder for each column. | A counter's key is most of its bytes, and a version delete of the placeholder hides the evidence. Not built. |
| Defer excess versions only with timestamps inside the range, and check on each read. | Only a future-dated tombstone can then interfere. Built first (4f89d67a); the check came too late. |

`SupersededPutsTest` compared 400,000 random histories without future timestamps (no difference, no
refusal) and 400,000 with them (no difference in any read that was not refused). But an
incremental could be complete and later fail, which violates P1: see "Proof before reporting".

The schema was the second trap. HBase replaces a descriptor before the hook that journals the change, so
a lowered limit can be read before the log shows it. A schema therefore counts only if no modification
is running and the log has passed a barrier that started after the read.

## Proof before reporting

| option | result |
| --- | --- |
| The source records its greatest tombstone timestamp. | Unknown for tombstones from before enrolment or the upgrade, unless every store file is read. |
| The agent scans the rows at the source. | It loads the source, and a compaction can purge the tombstone before the scan. |
| Check before the segment is appended. | A long check would hold up all later log. |
| **Append the segment, and report no later cut until the server has checked it.** | The repository has every tombstone, whichever version stored it, because tombstones are never deferred. |

The agent lists the tables in which it deferred an excess version. Puts under a later tombstone need no
proof, so a table with only queue traffic is restorable on arrival. For the listed tables, `NetSegmentProver` joins the segment's rows
with the full and the log, and commits the outcome. Until it succeeds or the backfill arrives, the chain stays live but has no
later window, incremental or complete full. The check on each read is gone: after a proof, it could only refuse an exact cut.

The cost is one read of the 32 MB key ranges that hold the segment's rows, on one thread for each tenant. It was not measured.
With hot rows scattered over a very large table, the backfill can arrive first, and the division then gains nothing. The
greatest tombstone timestamp in each block index would avoid those reads; it is not built. The proof is also conservative: any
future-dated tombstone in such a row with a timestamp after the range's start fails it.

## Protocol

- A net segment lists its missing parts by identity. Matching backfill by time range fails when a
  receipt is lost and the source divides the range again: two segments then await one part.
- Each part is committed by itself, because any subset of superseded puts is harmless. A server restart
  costs only the parts in flight.
- The loss of a backfill was first reported by the job that sends parts. On a 2 Mbps link it waited over
  3 min behind the evicted parts in flight, so it has its own job.
- A division in the first seconds of an outage skips the segments that are about to be shipped. It also moved the
  window's start past them, so they stayed undivided: 16 MB in a cluster test. Only a full window moves the start now.

## Gains and costs

The figures are in [the measurements of that time](measurements-source-0.4.0.md#catch-up-with-net-changes-first).

- Counters cost 8% more link bytes in all on the long backlog and 18% more on the short one, probably because
  each division writes a small backfill part that compresses worse than a merged segment.
- Merging 200 MB took 13 to 18 CPU seconds for the queue, 4 to 6 for hot keys and 2 to 4 for the mix,
  against 1 to 4 oldest first; counters took 48 to 50 against 29. Append-only took 1.2 and 1.4 against 0.7
  and 1.1: its backlog is decoded once more and never encoded. Two runs each, on a busy machine.
- The mix sent 5% more on the cluster although it stored the same bytes. The probable cause is older than
  this work: a head segment that takes three seal intervals to send makes the queue look stalled, and the merger
  then replaces parts that have already crossed. That is fixed.
- Windows end at 4 GiB of cells. A tenant that overwrites a far larger key set evenly gains little.
- [The comparison](catch-up-comparison.md) has the previous release and stock replication.

## Eviction

The largest tenant was always evicted, so one with a 30 s target went before those with 60 min. The victim
is now the lowest priority, then the longest target, among the tenants over an equal share. Its backfill
goes before its queue, since that costs history but no recovery point.

## The suspected regression in 0.4.0

After an outage of 50 tenants, all were fresh once 0.90 of the backlog's bytes had crossed with 0827f16c, and 0.67 with ec867721, in three runs on a busy machine. **The cause is not found.**
Between those commits, `BacklogDivider`, `BacklogMerger`, `Division`, `BacklogSchemas`, `SupersededPuts` and `ShipmentPlanner` did not change, and the two new operations name no table, so they end no window.
That fraction also counts the backfill that crosses while the last tenant waits for its proof, so a slow `NetSegmentProver` alone would raise it.

### It does not reproduce

That workload was not kept, so these runs imitate it: 50 tenants, 1 MB/s, 8 Mbps, default intervals and an outage of 240 s, at a load average of 300. Each is one run, and only the second reached its final checks. The share is the fall of the retained bytes, so it leaves live log out.

| traffic | build | backlog, MB | worst tenant under 20 s, after s | share of the backlog by then |
| --- | --- | --- | --- | --- |
| queues and counters | 0827f16c | 132 | 29 | 0.05 |
| queues and counters | 6d3a7952 | 123 | 47 | 0.04 |
| also append-only tenants, deletes, large values and region changes | 6d3a7952 | 144 | 257 | 0.46 |

In the last, every queue and counter was current when its status was read after 190 s, and the busiest still had 58 MB of backfill. The one tenant behind had only new rows.
The benchmark's counters are puts, so a fourth run used HBase's own `Increment` and `Append`, with one and three versions and with five hot rows, beside a queue. After an outage of 150 s, all of their spooled log was backfill, and they were current within 18 s. The queue deferred 14.0 of 15.0 MB.

So the division works in both builds. A share of 0.9 needs tenants that supersede little, or a count that includes live log: with it, the three rows have 0.2, 0.3 and 1.8. Which of these the earlier runs had cannot be found out now.

### What stands in the way of the bound

- **The worst tenant takes far longer than its net changes.** With queues and counters it needed 47 s, in which the link carried 42 MB. Live log was 26 MB of that, and the rest mostly log that was not divided (by reading): the first segment, which may be partly sent, and up to a fifth of the window at its end, since a window is divided again only once it has grown by a quarter.
  Dividing at the link's return would shorten that, and keep the link idle meanwhile. Why release 0.4.0 was faster in its one run is not known.
- **The standbys wait for the backfill.** The largest lagged by 549 s after 303 s of catch-up. Only a promotion applies a net segment without its backfill.
- All log is near its bound: the link was 99.6% full during the backfill, and 8 of 123 MB remained at the bound of 302 s, which extrapolates to 1.07.
