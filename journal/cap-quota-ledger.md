# The cap: fixed shares, and a quota ledger for segments

## Problem

Retained log must stay under `log.cap` at every instant, while three kinds of holder add to it
without talking to each other: the cleaner in the HBase master, the capture shards, and the owners of
400 tenants.

## Options

| option | why not |
| --- | --- |
| HDFS space quota on the spool | needs the superuser, charges a full block times replication per open file, and cannot choose a victim |
| one reservation commit per part | 400 tenants every 12 s is 33 commits/s on one contended log, a record shared by all tenants |
| measure, then evict | overshoots between measurements |
| fixed shares per kind of holder, and per-tenant quotas that change in large steps | chosen |

Fixed shares waste space: segments get 66% of the cap, although held WALs (15%) and batches (10%) are
nearly empty while agents run. The gain is that the plugin needs no view of the spool to keep its
promise with every agent down. `tallow plan` sizes the cap with the shares included.

## Details that mattered

- Shares are equal, so the holder of the largest quota is the one furthest over its share, and it
  cannot be under its share while the ledger is full. Unused quota is taken back before any eviction.
- Any agent may evict any tenant, because the eviction is a conditional commit on that tenant's queue.
  The victim's owner can have a part in flight, so the ledger leaves room for four parts of the
  largest size.
- After an eviction, new log is useless until a new snapshot exists, so it is discarded until a full
  is admitted. Keeping it would refill the cap and evict the tenant again.
- Deleting a crashed agent's uncommitted parts is unsafe if that agent is only paused: it would commit
  a segment with missing parts. A part epoch in the queue fences it. The first idea, to wait until
  `sealedTo` has moved, covers sealing but not merging.
- An eviction of an empty queue produced no gap, so `tenant rebaseline` did nothing for an idle
  tenant. An eviction now always appends a 1 ms gap.
- With a 40 MB cap and eight capture shards, a shard had 500 KB. A 2 MB/s tenant then outran capture,
  and a quiet tenant on the same RegionServer fell four minutes behind. The default number of shards
  now follows the cap, with at least 32 MiB each.

## The ledger serialized 400 tenants

The first run with 400 active tenants and a 2 s seal interval fell 35 s behind as the traffic began.
In thread dumps of an agent, 13 of 16 sampled sequencer threads and 9 shipper threads waited for the
ledger's lock. Every tenant needs a first quota, the early ones lower theirs as the slack shrinks
with the number of holders, and even a reservation that changes nothing lists the ledger under the
lock.

Skipping the listing when the cached quota suffices would be unsafe, since another agent may have
lowered it. Requests that wait for one commit now share the next, which keeps the rule that each is
decided on a state read after it began. The gain was not measured alone: the next run also had a
longer seal interval.

## One breach, two events

A repeated `cap_breach` was noted once, without a record; each kept run of the final audit has a single one. Reading found one way to
get it. Two threads or agents that are both over the cap both evict, and the second eviction reported the queue's gap again.
Readers merge such events by their messages without the numbers, so `999.0 kB` and `1.0 MB` stayed apart. A breach of an
evicted tenant now only deletes its parts. Whether this was the noted case is not known.
