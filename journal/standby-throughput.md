# Applying one tenant's log in parallel

## Problem

One tenant's step ran on one thread, at 21 MB/s on separate machines. A tenant that wrote 12.6 MB/s was
220 s behind after a catch-up.

## Decision

A step divides each table by the log's block indexes into at most `standby.load-threads` key ranges.
Ranges share no row, so per-row order holds. Each starts from the step's tombstone bounds, and the
results merge by maximum. The step ends only when every range has, so no range outlives its epoch. The
applier's own thread also runs ranges, so a pool that baselines occupy costs only the parallelism.

Overlapping consecutive steps was not built: it needs two pending targets in the catalog.

## Puts against HFiles

measurements-0.2.0.md has the figures. One thread is the algorithm of 0.1.0, in the same build. Parallel
ranges alone gave 2.8 to 4.5 times the rate from 16 MB of puts or 64 MB of HFiles on.

The expectation was that HFiles win above the threshold of 32 MB. With 32 regions they do not: a step
pays for one file per region, about 1 s in all, and puts are twice as fast at 64 MB. At 192 MB they are
equal. The threshold stays, for a reason that this benchmark does not measure: its rows have one cell of
1 kB, and puts cost the RegionServers a WAL write, a flush and memory for each cell. standby-lag.md adds a threshold per
region.

HFiles now close with the 5 ms backoff that commits use, instead of HDFS's 400 ms. The dev cluster
already sets 20 ms, so that gain was not measured.
