# Sharing chunks between fulls

## Problem

Two weekly fulls that cost 0.5 MB on the link stored 15.3 GB again. At one file for each 16 MiB, six fulls of 40 TB are 14 million files.

## Stable boundaries

An agent's boundaries move whenever a region splits or a row is added.

| option | verdict |
| --- | --- |
| Boundaries from a hash of the row key | Estimated. Each range still ends inside a chunk: 1.6% of an unchanged table with ranges of 64 chunks, and 25% with ranges of 4. |
| The server sends its boundaries | Estimated. A range lies in one region, so a split still divides a chunk, and the protocol grows. |
| A chunk refers to a key range of an older run | Chosen. Readers already clipped runs to their chunk's range. The server joins adjacent references, so the stored boundaries are those of the runs. |

The server reads the old cells to build its candidate anyway. It shares them only if they equal the cells that it would
store, which also verifies them.

`ChunkSharingTest`: 40,000 rows of 200 B in chunks of 64 kB, and 2 ranges in the first full but 7 in the second. The bytes
include the progress log and the manifest.

| updated rows | added bytes, of 8.62 MB |
| --- | --- |
| none | 13.6 kB (0.16%) |
| 1%, adjacent | 130 kB (1.5%) |
| 1%, scattered | 8.61 MB (100%) |

Scattered updates touch every chunk. Storing only their differences would make a full a chain of layers, which is what the log already is.

## Few files

| option | verdict |
| --- | --- |
| Larger chunks | Both sides hold decoded chunks in memory, and one update would store more again. |
| Fill a large object in memory before the acknowledgement | A crash would cost a whole object of link time for each range in flight. |
| Store chunks as before, then concatenate a range's chunks | Chosen. New bytes are written twice and not encoded again. |

Computed for 40 TB that encode to 44%: 37,300 ranges, each with three objects and an index. Six fulls that share
nothing have 894,000 files, and six unchanged ones 335,000. Incompressible data that shares nothing needs 1.8 million.
Objects are built in memory, which bounds their size.

Two rules bound the waste. Rows are stored again if less than half of their object is in use, or if their index refers to more than eight small objects.

## Collection

Reference counts in the catalog would grow with the table. The catalog records only whose directories a full uses, and the
collector reads the dependents' indexes once after each change of that set. A full is stored only if the fulls that it took
references from are still intact and uncollected, in the same commit. A paused server thus cannot publish a reference to a condemned object.

The dependents of a damaged object fail together, and the next full sends those rows, from which it may be [repaired](fulls-scrub-repair.md).

## Proven store files

A manifest lists its snapshot's store files with their rows. Where two snapshots have the same files, a re-baseline shares the
chunks after a checksum read, and the source reads nothing. With 2 of 16 files changed, the simulation read under 1,200 of 8,000 rows.
A flush of scattered writes spans its region, so such tables gain nothing. Reading only the new files and applying them to
the old chunks would cover them, but no digest of the source would then confirm the result. It was not built.
