# A checked tamsin run on one machine

## Problem

The run on 120 RegionServers had no verdict, no burst and no usable pause, and those machines were gone.

## The benchmark

| question | choice | alternative |
| --- | --- | --- |
| Length of a fault | Until every tenant has advanced past it without the process | A fixed pause under 45 s meets a 60 s target even without a failover. |
| Which process | The owner of the largest tenant | A fixed one may own only small tenants. |
| The checker's scan | 16 key ranges, and 16 tenants, at once | One thread took three minutes for 10 GB. The gain was not timed alone; all 400 standbys now fit into each run. |
| Storage | The remote DataNode in memory | Both sites need 76 GB at 600 Mbps, more than the disk had. Remote syncs are therefore free. |

Writers are shared by all tenants, so they all block while one RegionServer is down. One pool per
RegionServer would keep the rest of the load going, and was not built.

## A WAL split that failed for a minute

In a trial, HBase took over 100 s to recover a RegionServer: the NameNode refused new blocks. The split
of four WALs opens a file for each of 81 regions, and at 256 MiB per block that exceeds the 70 GB that were free. The log did not name
that reason. With `hbase.split.writer.creation.bounded`, 32 MiB blocks for other files and half the session timeout, it took 18 s.

## The rate

There was time for three pairs of runs. The rule, fixed beforehand: start at 600 Mbps, go up by 200 if the new commit
completes and sustains the rate, and otherwise go down. That gave 600, 800 and 600, so no rate has three runs. The
figures are in scale-0.3.0.md.

Two differences hold in every completed comparison: the outdated report after a server's pause is gone, and the catch-up's
goodput is higher. The others are within the spread. The old commit's first run waited 395 s in all for the
host's CPUs, against at most 41 s for the others.

## A suspected regression

At 800 Mbps the new commit was worse than the old in three places: 48 s against 27 s to recover after the agent resumed, at
39% goodput; one full of 117 s; and a catch-up that had not ended at the limit of 550 s. Its earlier periods took 26 s longer
than the old commit's, which fitted 82 s of catch-up and a check of all standbys into the rest. CPU use fell to 65% in its
last minute, and the source's disk held 50 GB against 40 GB, with an unknown amount free. A full disk and a
regression are both possible. The logs were not kept.

A later run of that seed found [a stall](capture-trailing-streams.md) that both commits had, and that fits these symptoms.
It depends on when a region splits. That run then exhausted the machine's memory after 555 s.
