# Restore: second round

## Roofline

For 1,074 MB of 137-byte cells plus a quarter in log, estimated from component rates: decrypting and
decompressing 2 s, three copies of each value 1 s, 10 million cells at about 300 ns through merge,
resolver and HFile writer 3 s, the HDFS client 2 s. That is 8 CPU seconds, or about 130 MB/s per core.

## Changes

Decrypting into the result removed copies that were 23% of sampled allocation. Merge, run reader and
HFile writer now compare a row once instead of once per cell. The two were timed only together:
three alternating runs on 16 vCPUs (AMD EPYC), fourth restore of each JVM, with the agent benchmark
on the other 16.

| version | CPU seconds | MB/s per core | seconds |
| --- | --- | --- | --- |
| before | 16.9, 15.8, 16.6 | 64, 68, 65 | 7.3, 7.0, 7.4 |
| after | 15.8, 14.1, 14.6 | 68, 76, 73 | 6.9, 6.4, 6.7 |

The earlier 44 to 50 MB/s per core came from a loaded machine. The earlier replay wrote only the
final rows; it now reads and writes the full and the log.

## Wrong guess

The first profile sampled only Java frames of the loading threads, which suggested that per-cell work
was the cost. A whole-process profile of four restores, with the set-up's compilation, has those
threads at 34%, the JIT compiler at up to 38%, the HDFS client's threads at 12%, the collector at 7%
and the benchmark's own polling at 4%. Within the loading threads, copying values out of a decoded
block is the largest item (17%). Next: cells that refer to the block instead of owning their values,
and not parsing Hadoop's XML configuration for every key range (6% of those threads).

## Third round

A whole-process profile of warm restores of 1 GB, on a loaded machine:

| item | share before | change | share after |
| --- | --- | --- | --- |
| Parsing Hadoop's XML for each HFile and each bulk load | 5.9% | A plain copy of the store's configuration. The bulk-load tool still parses it. | 3.1% |
| HDFS's streamer and response threads | 9.5% | Packets of 512 KiB. HBase and HDFS fell from 21 to 13 CPU seconds, though the benchmark also began to drop each restored table. | 5.3% |
| The benchmark's own polling | 3.2% | Every 100 ms, as the command does. This is no gain of the product. | 1.0% |
| Reading 672 part indexes, one after another | 3.1% | Eight at once, which shortens only the wait. | 3.0% |
| Merging the log into the spill file | 9.1% on every server | Each server has a consecutive share of the table, and merges only that. | 9.8% on one |

Each change has only these shares; none was timed alone. Transparent huge pages gained nothing: 82 and
97 MB/s per core without them, 84 and 90 with. Reusing one buffer for KeyValues would need
`beforeShipped` on every open writer for an estimated 4%, and was left out again.

On one disk, 1, 2, 4 and 8 servers of one thread restored 2,147 MB in 14.6, 10.1, 9.0 and 8.8 s (the
better of two runs each). That floor is about the same as with one server of four threads.

## The first restore

The inlining limits of speed-agent.md, in three pairs of JVMs side by side on 10 vCPUs each, with HDFS in
memory and 2,147 MB:

| MB/s per core | first restore | second | third |
| --- | --- | --- | --- |
| the JVM's defaults | 44, 49, 46 | 69, 75, 73 | 76, 82, 82 |
| less inlining | 55, 59, 60 | 71, 77, 75 | 76, 85, 81 |

The elapsed time is the same, because the compiler had cores of its own. A first restore still misses 100.
