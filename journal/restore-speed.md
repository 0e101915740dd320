# Restore speed

## Problem

T9 asks for 100 MB/s of table data per server core from a full plus 672 incrementals. An uncompacted
log part is one block that spans the whole table, so merging per key range would hold 672 blocks per
thread and decode the whole log again for every range.

## Options

- Open one part at a time and sort each range's log in memory: bounded memory, but the same repeated
  decoding. Rejected without measuring.
- Merge groups of 32 overlapping parts once per server, into a local file. Chosen. Parts with
  disjoint key ranges, as log compaction writes them, count as one run and need no such pass. It
  took 11% of the samples below.

## Measurements

RestoreBenchmark: 1,074 MB in 137-byte cells, a quarter overwritten in 672 parts, 4 threads, with the
flight recorder on and a machine load of 18 to 24 on 32 cores. CPU time is the whole process's, with
the compiler and the collector.

| version | CPU seconds of runs 1 to 4 | MB/s per core, last run |
| --- | --- | --- |
| heap operation for every cell, G1 | 56.8, 34.0, 29.1, 25.4 | 42 |
| current input outside the heap, parallel collector | 39.3, 23.1, 24.2, 21.6 | 50 |

The two changes were not timed apart. In the profiles, heap operations fell from 18% to about 5% of
the samples.

The target is missed by half. What remains is spread out: HBase's HFile writer 28%, reading and
decoding runs 27%, building KeyValues 5%. A run allocates about 10 bytes per restored byte, a quarter
of them in copies around decryption. Reusing one KeyValue buffer would save 1.2 of those, but depends
on every HBase encoder and bloom writer copying the cells that it retains, so it was left out. The
next steps are decrypting in place, and passing blocks that no log cell touches to the HFile writer
without building cells.
