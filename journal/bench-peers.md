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
