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
