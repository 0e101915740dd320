# Tallow's effect on tenants' writes

## Problem

The first measurement showed 16% fewer puts and twice the p99 latency, with a cold agent and server
on the RegionServer's CPUs. It did not say which part of Tallow caused that.

## Roofline

A put of ten cells costs the RegionServer about 250 µs of CPU. The plugin adds six hook calls, a
shared lock and a pass over the cells; it adds no WAL entry and no sync. Samples of the synced length
come every 2 s and take no WAL lock that appends need. That predicts 1 to 2%.

## Profile

Of the RegionServer's CPU in a closed loop, HBase's dispatch to coprocessors took 1.6% and the
plugin's own code 0.7%. Nothing in the hooks was worth changing, so nothing was.

## Measurements

Three alternating runs on an idle machine of 32 vCPUs. The source's HBase and HDFS and the writers
had 16 of them, and all other processes the rest. One DataNode and one disk served everything.

| | stock | plugin alone | plugin, agent and server |
| --- | --- | --- | --- |
| closed loop, 12 to 24 s: puts/s | 8,303, 8,889, 8,451 | 8,277, 9,046, 8,164 | 7,099, 7,420, 7,362 |
| its p99, ms | 2.28, 2.24, 2.35 | 2.27, 2.02, 2.25 | 3.58, 3.66, 3.44 |
| its RegionServer CPU per put, µs | 242, 228, 247 | 247, 227, 254 | 272, 268, 270 |
| 2,000 puts/s, 24 to 36 s: p50, ms | 0.63, 0.57, 0.58 | 0.64, 0.62, 0.54 | 0.73, 0.69, 0.64 |
| its p99, ms | 2.40, 1.84, 2.51 | 2.35, 1.75, 2.00 | 3.07, 3.09, 3.31 |
| closed loop, 36 to 48 s: puts/s | 7,536, 8,538, 8,510 | 7,641, 8,541, 8,046 | 7,559, 7,657, 7,110 |
| its p99, ms | 3.34, 2.59, 2.68 | 3.14, 2.62, 3.00 | 2.56, 2.93, 2.91 |

The plugin's cost is below the spread between runs. The loss comes with the agent and the server, and
pinning removes only a part of it. In the first closed loop the RegionServer needs 12% more CPU time
per put for the same instructions, which points to shared cores or caches below the virtual CPUs. The
one DataNode also serves the agent's WAL reads and synced spool writes. These two causes were not
separated: that needs the agent on another machine.

## Wrong guess

The hooks' descriptor lookups and lambdas looked expensive in the source. They are 0.4%.
