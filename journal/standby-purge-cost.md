# What the source's compactions cost a step

## Problem

On separate machines, tenants that wrote about 5 MB/s with deletes and major compactions fell up to 23 minutes behind.
Thread dumps showed the search for puts that a purge unmasks (standby-unmasked-puts.md, whose cost "was not measured").

`StandbyBenchmark.measureStepsWithPurges` reproduces it on one machine. The repository is delayed by 3 ms per round trip
and 20 MB/s per stream. Each step is 30 MB, which is 6 s of log, and has four purges whose compactions began four steps
earlier. Without purges a step took 1.0 s, and with them 14.3 s, so the lag grew without bound.

The roofline of such a step is 0.2 s to read it in eight streams, plus about 0.3 s of puts.

## Options

| option | result |
| --- | --- |
| Run the search on all threads | At most eight times faster, and still proportional to the compaction queue's delay. |
| Summarize the masked puts in the catalog | Every commit repeats the summary, so it must be bounded, and a coarse one falls back to the search. |
| Put each tombstone's sequence id in its value at the standby | A promoted copy would show those values, and its fulls would differ. |
| Index the masked puts in a table of the standby | Chosen. |

A purge can unmask only a put that was written after all of its tombstones. The applier meets each such put anyway. It
stores the key, the sequence id and that of the last tombstone, and the next purge that covers the put deletes the entry.
A purge now costs one scan of a range that is mostly empty. The search remains for the log before a baseline, and stops
for a store once one purge has covered that log.

## Other costs that the same traffic showed

- A delete and a put of a hot row often get the same millisecond. In any step with a purge, such a row was read from the
  repository's image, which opens every log part since the full and merged the table's whole log. The step now checks
  whether a purge really drops that tombstone, also if it is in the preceding segment. A repair of a few rows merges only those.
- Every version of a counter was written, and read back for each version delete. A step now writes only the cells that a
  baseline would have.
- The tombstones of a row were searched linearly for each of its puts.

| | without purges | with purges |
| --- | --- | --- |
| before | 0.7 to 1.3 s, 1.1 to 4.0 s of CPU | 11.4 to 19.3 s, 12.7 to 24.1 s of CPU |
| after | 0.5 to 0.7 s, 0.4 to 1.6 s of CPU | 0.5 to 0.7 s, 0.4 to 1.0 s of CPU; 1.2 to 1.5 s for each store's first purge |

These are the steps of one run each, after three steps of warm-up, on 32 shared cores at a load average of about 30.

## What failed

A time range on the raw scan would have spared the read of old versions. With it, three of six random logs made a
RegionServer's scan run into the 60 s timeout, and without it none did. The cause in HBase was not found.

The simulation found a replay that repaired a row and so ignored a purged tombstone that the first attempt had written.
The bound on stale tombstones stayed below it, and a later backdated put was hidden. The bound now covers every logged tombstone.

## Still not proportional

A put below a tombstone that the source has purged costs a read of the image and a major compaction at the standby. A
version delete reads all tombstones of its row, and the standby never drops them.
