# Commit times across servers

## Problem

A row's history spans servers whose WALs are sampled at different instants by agents with different
clocks. Everything downstream orders a row by `(commitTime, sequenceId)`, so commit times must not
decrease along region lineage, and a range that was sealed must never gain an entry.

## Decisions

**Resolved time per tenant, not per server.** A stuck server delays only its tenants. A tenant that
opens a region there later is already resolved beyond that server, so an entry's time is also raised
above its own tenant's resolved time. Contiguity then holds by construction.

**Raise at sealing, from metadata.** Epoch spans and all operations are in the shard's commit, so
final times are computed without reading a batch, by the sealer and by the collector alike. The
rejected option was to cut only where no inversion straddles the cut: with skewed clocks and steady
churn the inversions overlap and sealing never finds such a point.

**Strictly above the predecessor.** An operation takes effect before cells of the same time, so a
truncation must be 1 ms after the last cell. That broke the first collection rule: with A at 100, B
raised to 101 and C to 102, removing A after sealing to 101 lets B fall back, and C with it, below
the sealed time. Slices are now removed only up to a time that no raised time depends on.

**The barrier applies to every retained opening.** Skipping openings below the sealed time is wrong
when another agent sealed them with a newer view than ours.

**Shards follow the newest sample time.** With plain clocks, one agent an hour behind holds every
tenant back for an hour while batches pile up.

## Counterexample: an opening inside a backlog

The barrier first required every relevant server to be read to a later sample. Under a backlog
larger than a shard, that read needs the space that the unsealed opening pins. The simulation showed
it as repeated breaches (14 of 40 seeds failed with tight caps). Options:

| Option | Result |
| --- | --- |
| Trust write times within a skew bound | A wrong clock reorders a row. Rejected. |
| Close markers | Absent after a crash, and they do not prove that no epoch lies between. |
| Scan the backlog without storing it, recording which epochs are unread | Chosen. It reads the backlog twice, and only while a shard is a quarter full and holds an opening. Without it, the scripted 150 s outage breaches on 5 of 5 seeds; with it, on none. |

## Other faults that the simulation found

- A shard deadlocked with stalled tenants just under half of it and a read that did not fit in the
  rest. Capture now reports that it is out of space, and that alone frees stalled tenants.
- The 1 ms gap that reports a stalled tenant's breach ended exactly on the opening that it waited
  for. The opening was collected, and its entries were sealed before their predecessors. An opening
  now stays until a segment has passed it.
- Collecting the slices of a namespace that was dropped before it was registered could remove the
  drop and leave cells, which the next customer's id then received. Such a namespace is now
  registered and sealed through its drop.
- A namespace that was created again could get its predecessor's id, or a smaller one from an agent
  with a slower clock, and its log never shipped.

## CPU

One agent on the dev cluster, 20 Zipf tenants, the mixed shapes, on a host with three times more
runnable threads than cores. Whole-process CPU time, from WAL read to the link:

| Settings | Cells | Cores | Per core |
| --- | --- | --- | --- |
| 500 ms passes, 2 s segments, 1 GB heap, JIT still warming | 40 MB/s | 3.2 | 13 MB/s |
| defaults, 2 GB heap, after 65 s | 30 MB/s | 1.06 | 28 MB/s |

In the second run, sealing with its encoding took 0.31 cores, garbage collection 0.15, WAL reading
0.10, JIT compilation 0.09 and the shard passes 0.06. The target of 40 MB/s per core is not shown.
Not yet tried: sorting offsets into the slice bytes instead of `Cell` objects, which should remove
most of the garbage.
