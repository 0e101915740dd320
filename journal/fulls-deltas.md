# Fulls as a base and deltas

## Problem

After 10 MB of scattered updates, a full of an 8 GB table sent 0.2 MB and stored 2,940 MB again, because every chunk had a change.
[Shared chunks](fulls-shared-chunks.md) had rejected layers as "what the log already is". That holds only inside the retention: a kept
full has no log, and the log has every version, not the net changes.

The target is 0.2% of the table plus four times the encoded changes, averaged until every chunk is rewritten.

## Layers

With a share `c` of a chunk changed for each full:

| option | verdict |
| --- | --- |
| One cumulative delta, rewritten by each full | Computed: at best `sqrt(2c)` a full, which is 45 times the changes at 0.1%. |
| One delta for each full, without a limit | About 700 layers at 0.1%, each a read in every restore. |
| Binary merges | Computed: one more copy of the changes for each doubling, so nine at 0.1%. |
| One delta for each full; at 32 layers the newer half or more are merged | Chosen. A change is copied about once. |
| Whole rows in deltas | One changed cell of 100 would cost 100. The unit is one column's timestamp, and a removed row is one marker. |

A marker has the type of a discard, because the encoder keeps a column for each type. As a put with an empty value it would have
taken counters and JSON out of their encodings.

An agent divides the rows anew in each full, so a request covers pieces of several stored chunks. Each piece gets its own delta, and the committer joins the pieces of one base again.

## Rewrites

| option | verdict |
| --- | --- |
| Decide for the whole request | A request that straddles two packs leaves the other one partly unused, which ages into its own rewrite. The wave never ends. |
| Decide for each piece by its own deltas | Neighbours cross the threshold in different fulls, so chunks halve in each cycle, and a pack stays until its last chunk goes. |
| Decide for a whole pack, from the previous full's index | Chosen. All servers agree without talking, and the pack is released at once. |

A pack's threshold lies between 50% and 100%, by a hash of its key range. The design asked for "about half", which computes to 4.5 times the changes with merges and parity.

`ChunkDeltasTest`, rows of 200 random bytes, chunks of 100 kB, until no base of the first full is used. The bytes include indexes, manifests and progress logs, and no parity.

| changed for each full | fulls | encoded changes | added | without deltas, computed |
| --- | --- | --- | --- | --- |
| 2.5% of 1.29 MB | 49 | 1.54 MB | 4.47 MB (2.9 times) | 63 MB |
| 4% of 0.86 MB, as the test now runs | 21 | 0.70 MB | 1.82 MB (2.6 times) | 18 MB |

Below about 2%, merges add up to one more copy, which computes to about four times with parity. That was not measured.

## Deleted rows

A row in a base outlives every backup that shows it, for years in a cold table. A time limit and the storage target conflict when changes are rare,
so the limit applies only to objects that may hold deleted cells: those under a delta with a deletion, and those with unused runs. Updates alone never
start it. A table with deletions everywhere costs up to 5% a week at the default of 180 days. A removed row's key stays in its marker for a second interval.

## Parity

| option | verdict |
| --- | --- |
| Parity inside a pack | A missing file, or a lost HDFS block of 128 MB in a pack of 160 MB, is beyond it. |
| Stripes of nine packs for each range | Three times the files, and a small region's single run gets none. |
| A job that keeps the XOR of any 16 objects | Chosen. No record refers to it, it also covers indexes, manifests and earlier releases' objects, and it delays no deletion. |

Its cost is one more read of each new object, and another whenever a member of its group expires. Its weakness is that moment: an object that is silently damaged
when another member is deleted cannot be rebuilt. Tables under 16 MiB get neither deltas nor parity, which would be a whole copy for them.

## Checks of what is stored

Hashing base and delta again would decode each chunk twice. Instead the unchanged rows are hashed as they are decoded, and only the changed rows go through the delta,
its encoding and back. A merged delta or a new base is read back whole. Row hashes are summed, so the digests of pieces add up when they are joined.

## On a cluster

Three alternating runs of 0827f16c and of this work, on an idle machine with 32 cores and HDFS in memory: two agents, two servers, 24 regions,
rows of 1 kB. Each round updates 10,000 scattered rows and deletes 1,000, which encode to 3.7 MB. Every run restored its last full, and compared it with the source.

| | 0.5 GB, before | 0.5 GB, after | 4 GB, before | 4 GB, after |
| --- | --- | --- | --- | --- |
| repository after the baseline, MB | 184 | 197 | 1,470 | 1,593 |
| growth for each round, with the log, MB | 187 | 11.7 | 1,473 | 12.2 |
| first full after changes, core-s | 28 to 42 | 20 to 22 | 123 to 155 | 59 to 66 |
| second, core-s | 20 to 22 | 13 to 14 | 117 to 134 | 52 to 57 |
| second, s | 7.6 to 8.1 | 6.5 to 7.3 | 18 to 20 | 14 to 16 |
| its restore, s | 5.6 to 6.0 | 5.4 to 6.0 | 8.2 to 9.6 | 8.7 to 9.0 |
| baseline, s | 12 to 14 | 28 to 30 | 24 to 39 | 45 to 46 |

At 4 GB that is 13 to 14 core-s/GB instead of 29 to 34; at 0.5 GB, fixed costs leave 27. The gain is the encoding and writing that no longer happen.
In a profile at 2 GB, the agent took 5.8 core-s/GB and the server 7.5. Reading and decoding were over half of each, hashing 0.9 in all, and writing deltas 0.45. Nothing else was tuned.

The baseline is about 18 s slower at equal CPU time, so it waits for something. The benchmark loads an excluded namespace and then includes it, which records two gaps and takes its snapshot twice.
The builds differ by the whole live log too, and the cause was [the link's slow start](live-log-peaks.md#the-slow-baseline-after-an-inclusion).
