# Catch-up against its bound, the previous release and replication

## 101 s against a bound of 68 s

**The 10 s before the first byte were a measuring error.** The guess was a slow reconnection. But the link was cut from
outside the benchmark, and the cut began 7 to 12 s after the benchmark's outage did. In the two runs, no byte crossed for 122.3 and
120.1 s of a cut of 120 s. The catch-up thus took about 93 s, and reconnection needed no change.

**The link was busy, but not only with log.** It carried 8.35 GB in those 93 s, or 90 of the 96 MB/s that TCP gets, and the log
accounts for 7.6 GB. A repeated full ran beside it, and the samples do not separate the classes. One cause was found by reading: a queue
counted as stalled when its head had not been released for three seal intervals, which is normal while a large segment crosses. The merger then
replaced parts that were in flight or stored.

| option | verdict |
| --- | --- |
| Merge only while the link is down. | A tenant that waits hours for its turn would no longer be divided. |
| Always leave the first 30 s of link time alone. | Most tenants have less, and would never be merged. |
| **The shipper reports how far its parts reach.** | Chosen. The merger skips those segments, and discards a merge that the shipper reached first. |

In the third run below, release 0.2.0 sent 1.04 link bytes per WAL byte of append-only log, and the new build 0.976; in the second, 0.991 and 0.974. All of
that log had reached the standbys after 77 and 80 s, against bounds of 81 and 87 s. The run at 800 Mbps was not repeated.

## Five kinds of traffic

Commits 6d87944 and aa272bb3 (before a rebase) ran alternately, eight clusters at a time on 32 cores. The host withheld a third to a half of the CPU time in both first runs, so their
writers fell behind and their backlogs were smaller, and a fifth in the second run of 0.2.0. Seconds until the worst tenant is in its target, by run:

| traffic | bound | net changes first | 0.2.0 | tuned replication |
| --- | --- | --- | --- | --- |
| queue | 1.1, 1.3, 1.5 | 9.9, 3.6, 3.6 | 36.4, 88.4, 84.2 | |
| counters | 1.1, -, 1.0 | 10.7, failed, 8.1 | 15.7, 19.4, 21.3 | |
| hot keys | 20.1, 25.9, 27.3 | 25.4, 29.2, 34.2 | 47.3, 75.1, 89.2 | |
| half superseded | 28.0, 39.1, 39.5 | 29.5, 36.2, 36.3 | 48.4, 75.1, 90.3 | 70.8, 84.1, 87.2 |
| append-only | 57.7, 77.5, 82.5 | 61.4, 75.2, 78.4 | 43.7, 70.7, 91.2 | 55.8, 87.1, 89.2 |
| append-only, division off | 49.8, 78.1, 80.8 | 55.9, 75.2, 77.4 | | |

The failed run exited with code 1, and its log was not kept, so the cause is unknown. Seven more runs with counters on a shared machine had no failure: 6.2 to 9.8 s after outages of 50 or 80 s, and no wrong row in 57 restores.

The three empty cells shared one command, which had not ended after 400 s and printed only at its end. Run once each on the shared machine, replication took 92.4 s for the queue and 85.3 s for hot keys.
With counters, its live log alone [exceeds the link](#six-runs-with-a-shorter-outage).

The bound encodes the last mutation of each row of newly generated traffic. Taking it from the agents' queues would have counted what they fail to divide as net changes.

| target | result | bottleneck |
| --- | --- | --- |
| 1.8 times sooner where half is superseded | 2.1 and 2.5; 1.6 on the starved host | The earlier 1.72 had no live writers and sent 5% twice. |
| 5 times sooner on queues | 23 and 25; 3.7 on the starved host | |
| 5 times sooner on counters | Missed: 2.6 | The whole backlog is 16 s of link time. Five tenants have under a second each and are not divided: 22% of the bytes, or 4.5 s (computed). |
| 1.1 times the bound | Met for half superseded and append-only. Missed for hot keys (1.13 and 1.25), and by 2 and 7 s for queues and counters. | Each queue's head is not divided, nor its tail until that is a quarter of the net changes. Reconnection and the proof add about a second each. |
| median 20 times and 90% 5 times sooner than replication | Met for the queue. Otherwise missed: 8 to 9, and 2.3 to 4.3 | With ten Zipf tenants, the smaller five hold 22% of the bytes and the smaller nine 66%, which bounds any order. |
| under 3% for append-only tenants | Met: time +0% and +1.3%, bytes within 0.1%, agent CPU +1.6% and +2.1% | |

Dividing backlogs under a second of link time would help the counters. It was not built: such a tenant gains under a second itself, and its
times inside the outage would stay pending until all other log has crossed. Dividing again after less growth than a quarter multiplies the encoding work.

## Six runs with a shorter outage

Commits c8f31d25 (odd runs) and ca2f2c10 (even runs) ran alternately, six clusters at a time on 32 cores, at a load average of 29 to 48. The outage was 40 s unless stated, and each command had a timeout of 186 s.

| seconds until in target | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| counters, net changes first: worst tenant | 6.2 | 6.6 | 6.1 | 6.3 | 5.8 | 6.3 |
| median tenant | 3.6 | 3.8 | 3.5 | 3.2 | 3.2 | 3.2 |
| queue, tuned replication: worst tenant | 45.2 | 30.1 | 46.2 | 31.4 | 42.2 | 44.1 |
| median tenant | 44.2 | 1.3 | 46.2 | 29.4 | 42.2 | 44.1 |
| hot keys, tuned replication: worst tenant | 33.1 | 44.3 | 38.1 | 32.2 | 28.1 | 41.2 |
| median tenant | 33.1 | 44.3 | 38.1 | 1.0 | 1.5 | 41.2 |

- All 18 commands exited with code 0, so the earlier failure with counters did not recur, and its cause is still unknown. The bound for counters was 0.9 to 1.0 s.
- Six more with counters and an outage of 80 s reached the timeout, and neither confirm nor exclude that failure.
- In three of twelve runs, replication's median tenant was in its target within 1.5 s. The cause was not investigated. The median's target above, met for the queue against one run, thus does not hold against every run.
- Tuned replication of counters reached the timeout in all six runs. It sends 0.289 to 0.302 link bytes per WAL byte, or 1.2 Mbps of live log (computed) for a link of 1 Mbps.
  The worst age rose from 42 or 43 s at the end of the outage to between 61 and 71 s. Tallow sent 0.053 to 0.056 bytes per WAL byte over its outage and catch-up.

## Status

While net changes awaited their proof, `status` and the metric reported lost log that needs a re-baseline, because no window reached the end of the log.
The report now says whether a pending backfill blocks later cuts, and the tenant is `catching_up`.
