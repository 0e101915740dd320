# The tamsin profile on separate machines

## Problem

Every earlier figure came from loopback, where an HDFS call costs well under a millisecond and a
capture shard has one or two RegionServers. On virtual machines with a 3 ms round trip, and 120
RegionServers, the first run could not hold the recovery-point target at all.

## Harness

`dev up --hosts` gives every host the same specification, and each starts only its own nodes, so no
process controls another host. `bench --attach` therefore cannot cut the link; it infers an outage
from two seconds without a byte at the emulator. Restarting all agents at once looks the same, and
ended the full phase of one debugging run early. Preloading ran at 33 MB/s, limited by four 2-core
RegionServers, so a table for a 20-minute full was out of reach and the full repeats instead.

## Bottlenecks, in the order found

The first large run had 4 agents, 4 servers, 8 shards and `log.cap` 200 GB. Agents and servers were
restarted with each change while the load ran, so the figures below are single observations.

| observation | cause | change | effect |
| --- | --- | --- | --- |
| 400 tenants at 25 MB/s, 2 agents: worst age 38 s and rising. 45 of 80 sampled sealer stacks were in the quota ledger | one commit per quota change, under one lock | concurrent calls share a commit; quotas are not lowered while half of the budget is free | 0 of 80 sampled stacks. The age did not improve: those machines were out of processor time |
| standby lag of 260 s beside an age of 14 s | a segment after idle time covered the idle range, so the sync point went back | idle ranges of 5 s or more stay in the log | not seen again |
| one tenant's standby applied 21 MB/s; 14 of 25 stacks waited for a block | one HDFS read at a time | first guess: read up to 2 MiB at once | none, and removed: a block is already 1.2 MB |
| | | prefetch the next block on another thread | 4 of 20 stacks; no clean rate was measured |
| the lagging standby made no progress for over 100 s | compaction had merged unapplied log into segments of gigabytes, and a segment is one step | unapplied log merges only up to 512 MiB | not measured alone |
| 15 of 20 stacks read rows from the standby of a table without any delete | a step with a purge treated every put as possibly masked | a row is read only if a stored or logged tombstone can reach its put | not measured alone |
| at 83 MB/s the worst age grew by 0.3 to 0.9 s per second | first guess: serial slice reads while sealing | up to 8 slices are prefetched; a segment is sealed at two parts; 16 sealers | none on the worst age. Small tenants were late too, which pointed to capture |
| | a pass divided its 32 MiB equally among 15 streams: about 1 MB/s for a server that wrote 3 to 6 | busy streams share what quiet ones leave | none by itself, because the shards were already full |
| | after each pass, a shard read every tenant's queue in turn | concurrent reads | none by itself, for the same reason |
| | with the shards half full, capture reads only the most delayed backlog, seals constantly and copies stragglers | `log.cap` raised to 5 TB | link 20 to 40 MB/s, median age 36 to 12 s, p99 falling from 310 s; the worst still rose, to 400 s |
| | a shard reads, writes and commits in turn, about 10 MB/s here | new run with 24 shards and 8 agents; the default now follows `log.cap` | the figures in scale-0.3.0.md |

## Open after the first runs

The first two were fixed later; see capture-backlog.md.

- Full shards make capture slower, so a backlog that fills them does not drain by itself. At 83 MB/s,
  200 GB of `log.cap` (1.25 GB usable per shard) was too little to recover from 100 s of delay.
- A shard's read, write and commit do not overlap. One RegionServer that writes faster than its shard
  moves falls behind whatever the number of agents.
- The link idles between repeated fulls.

## Power loss

Only the DataNodes of the spool and the repository lost power; HBase had its own HDFS, because its
unsynced files would have hidden the result. A file that the dev cluster had written minutes before,
without a sync, was empty afterwards on each machine, so unsynced data really was dropped. A build
without `SYNC_BLOCK` was not run as a control.

In the first attempt that empty file kept the DataNodes down for 4.5 minutes, and the benchmark exited
because `status` timed out. All objects verified. Three tenants got a `capture_loss` gap and a new
baseline, because a region opened while the plugin could not write its record to the spool.

## The second run

It used 24 shards, 8 agents, 8 servers and every change above, so no gain is attributable to one of
them. Worst age with a full in flight: 28 s, against 400 s and rising. Onboarding 400 new tenants, from
the first table to every baseline, took under 100 s in both runs.

The catch-up took twice its bound. After 50 s only the largest tenant was late, and it gained about
25 MB/s while the link had room. The cause was not found; link-one-tenant.md follows it up.

## The third run, and the other profiles

`bench --attach` now drives the link emulator itself, so that a run of 90 minutes needs no operator, and
a failed status read is retried. The figures are in scale-0.3.0.md. Two rehearsals with 40 source
RegionServers came first; neither was left to finish its checks.

| observation | cause | change | effect |
| --- | --- | --- | --- |
| writes fell to 60 MB/s and the link to 65 MB/s during a full | the load generator and the emulator shared one host's tunnel, about 200 MB/s in all | the emulator is controlled over its port from any host | the link at 92 to 100 MB/s |
| writes still fell to 32 to 70 MB/s | the large tenant had four regions, and the full's reads saturated their 2-core hosts | one region per 800 kB/s, and 120 hosts | 83 MB/s throughout; the two were not separated |
| standby lag up to 37 s in a 4-minute window, mostly for the largest tenants | their segments took longest to ship and apply | a tenant with 4 MiB waiting is sealed four times per interval | at most 30 s for the first 9 minutes, then 35 s; the cluster changed too, so this is not its gain alone |
| the last tenant of a catch-up gained 20 to 30 MB/s on an idle link, as in the second run | first guess: one TCP connection, which was one limit. The next was 32 MiB parts waiting in the send buffer | `link.send-buffer` from 256 to 400 MiB | goodput in that tail from 55–60% to 71–95%; catch-up from 1.9 to about 1.3 times its bound |

Open after that run; standby-lag.md, status-paused-process.md and scale-one-machine.md follow them up, and correct the first and third:

- The largest tenant's standby exceeded 30 s in a quarter of the samples late in the run, with no fault. The
  cause was not traced. In a rehearsal, a bulk load failed and was retried while a standby region split.
- After a catch-up, that standby trails its backups by minutes: consecutive steps do not overlap.
- A status request waited for a paused server, so the pause has no usable measurement.
- The tables had 10 GB. Set-up took 6 minutes at that size, so 50 GB is within reach, but the checker scans
  a table on one thread, at about 10 GB in three minutes.

## The violation in `scaled`

The run ended with exit code 1. Row `0000-0-w12` lacked the write of time 22.243 s, in the restore at cut 22.352 s,
and the standby's scan at the same sync point differed in one bucket. The checker requires writes
acknowledged 100 ms before a cut. The hosts have no time synchronization, and after two hours their clocks
were between 57 ms behind and 127 ms ahead of the client, by the best of 20 UDP round trips. The row's region
was on the host that was 127 ms ahead. Restores of that row at the cut plus 5, 15, 30 and 60 ms had the write.
So it was committed at about 22.355 s by that host's clock, and nothing was lost. The run was not repeated with
a larger uncertainty.

## No verdict for `tamsin`

The benchmark prints its checks only at the end. Four of six restores had completed, two of them of the
largest tenant, when the machines were last read; they were shut down before the report was fetched. The
ratio and the bound come from the time series. Printing each check as it ends would have kept the verdicts.
