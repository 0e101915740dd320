# Running stock replication as a peer

## Problem

The earlier comparison used other data and another proxy, so its ratios could not be set beside
Tallow's. Replication finds its sinks in the remote ZooKeeper and connects to them directly, and it
reports no per-tenant progress.

## Decisions

| question | choice | alternative |
| --- | --- | --- |
| How traffic crosses the emulator | The peer's `zookeeper.znode.rs` names a znode that lists the emulator's ports, each four times so that RPCs overlap. | A subclass of the endpoint would no longer be stock HBase. |
| Progress | A heartbeat row per RegionServer, read at the remote site. | HBase's age metrics are refreshed on errors too, and arrive through the master. |
| zstd | HBase's own module, with its buffer as large as a batch. | A codec of our own. Only level 15 was run. |
| Retained bytes | Visible WAL lengths over time. | Counting closed 8 MB WALs failed: the tailing reader opened a block while the only DataNode finalized it, marked that node dead, and never recovered. That run was discarded. |

## What the comparison changed

Tuned replication is much closer than the earlier study suggested: 0.511 against 0.58 on the mix, and
0.14 against 0.33 on JSON. This generator batches puts, and its JSON compresses better. Tallow's gain
in bytes is 13% on the mix; the large gain is the order of the catch-up.

## The two misses of the first run

Goodput during a full was 93%, and 84% on a busier machine. Per sample it is the log's own share
(0.24 to 0.48) until the snapshot is registered, then 0.94 to 1.0 until the last chunk. Nothing of
the full is queued before that, so the scheduler has nothing to fix, and the benchmark now reports the
middle of the transfer as well. Polling faster would save about a second per full and was not built.

The spool's peak was 0.50 of the raw log. With 400 tenants its growth during the outage, by least
squares, is 0.429 per raw byte, below the link ratio of 0.437. The excess is a constant 70 to 100 MB
of uncompressed batches, and the growth that continues until the link is full again. Compressing
batches would shrink that at a cost in agent CPU, and was not built.

## 400 tenants

| run | result |
| --- | --- |
| 1 | A shard deadlock during the preload (see `capture-shard-deadlock.md`), the ledger's lock (see `cap-quota-ledger.md`), and a timeout of `backup show`. |
| 2 | The same timeout. The guess had been that a slow listing of idle ranges was repeated for every tenant; that was possible and is fixed, but was not the cause. |
| 3 | Completed, after the progress of fulls stopped replaying the catalogs of every other server's tenants. |

In the first 30 s of run 3's catch-up the goodput fell to 0.43, while the smallest tenants shipped.
A shipment counts against the shipper's 2 s lookahead until it is stored and released, which may take
longer than that on an overloaded HDFS. That explanation is untested.

With `log.cap` at 10 GB, busy shards reached their seal pressure before the 12 s interval, so the
median age was below the interval.

## The best settings of tuned replication

One run each, ten clusters side by side on one 32-core machine, after a one-minute outage. The bound with a full
link is 45 to 49 s.

| RegionServers | zstd level | batch, MiB | link bytes | goodput | median tenant, s | 90%, s | all, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 15 | 8 | .516 | 91% | 45 | 45 | 50 |
| 2 | 15 | 2 | .518 | 84% | 55 | 55 | 60 |
| 2 | 9 | 2 | .521 | 82% | 57 | 57 | 64 |
| 2 | 3 | 2 | .523 | 85% | 55 | 55 | 60 |
| 3 | 15 | 2 | .514 | 81% | 60 | 60 | 64 |
| **4** | **15** | **8** | .516 | 90% | 39 | 50 | 52 |
| 4 | 15 | 2 | .516 | 88% | 42 | 53 | 57 |
| 4 | 9 | 2 | .522 | 88% | 40 | 55 | 57 |
| 4 | 3 | 2 | .524 | 92% | 39 | 49 | 52 |
| 4 | 18 | 2 | .508 | 68% | 41 | 87 | 91 |
| 6 | 15 | 2 | .520 | 85% | 44 | 61 | 63 |

The earlier 78% came from the busy machine, not from the settings. Smaller batches were expected to overlap better,
and were slower. The comparison uses the row with the best median.

Default and serial replication were run beside these on two cores each, with the same outage. None caught up in
ten minutes, and one lost a RegionServer, probably to the dev cluster's 8 s ZooKeeper timeout. They leave only 15% of the link
spare, so a few percent of goodput decide everything. Those runs were discarded; the published ones have four cores,
a 60 s timeout and a 20 s outage.

## Copied snapshots and WALs

The peer for fulls and restores got every advantage found: one zstd stream that keeps its window across files, a clone
instead of a rewrite of the snapshot, a WAL roll before the snapshot so that older WALs are not read, and replay
without a WAL. Its restore does not touch the full's bytes, so its time depends only on the log since.

## What limits the median tenant

After a one-minute outage the smaller half of the tenants have under a second of link time queued, but return in 3 to 4 s.
The first guess was the sampling, since `tallow status` took over a second to start. Reading the HTTP API five
times a second did not change the figure. The samples show the link at its rate within 0.3 to 1.2 s, and 10 to 18 MB
across before the median tenant is back. So the time is not spent waiting for the link. The likely cause is that all 40 tenants
read, store and commit their roughly ten parts at once, on one DataNode, while the standby starts to apply them; in
those seconds a status read slows from 0.2 s to 1 s. That cost does not grow with the outage, since merges bound the
number of parts. Merging small queues down to three parts might halve it, for more writes throughout an outage, and was not built.

## The three-run comparison

The figures are in `measurements-0.2.0.md`. On a quiet machine tuned replication fills 95% of the link, so the
factors of T6 fell from 14 and 5.5 to 11 and 4. Against the baseline, only the bytes of JSON, records and YCSB and the
retained bytes improved by more than the spread of the runs. The baseline was built with the current `tallow-bench`,
without its peers and faults.

Catch-up ends at the worst age seen with log alone. For the snapshot peer that is under a second, and depends on the phase
between its copy loop and the sampler: one run never ended, and another reported 58 s although every tenant was in
target after 40 s. A tolerance of one sample interval fixes that, and was added afterward.

An alternating rerun was attempted on a shared machine, starting each run only under a load average of 70. The load
rose to 218 during the first (Tallow: full 65 s, median tenant 6.9 s, no violation), so its times are not published.
Tuned replication ran once more, at under 70: median tenant 43 s, all in 44 s, no violation. The snapshot peer did not run.
