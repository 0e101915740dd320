# Comparing a full on all servers

## Problem

On 6 agents and 6 servers of four cores, a weekly full ran at 46 to 74 MB/s, so 10 TB would take 38 to 60 hours. The target is 1 GB/s.
The tenant's server built every candidate and encoded it again. Each chunk also cost a commit and two listings under one lock.

## Changes

They were not measured one by one.

| change | reason |
| --- | --- |
| Ranges go to the servers in turn | With hashing, the busiest of 6 servers gets about a quarter more of 130 ranges than the mean (estimated). |
| A server's ranges form contiguous spans | Otherwise each server would merge the whole table's log. A span's spill file is deleted when the span is stored. |
| Cheap chunks wait up to 5 s for one commit | 1 GB/s is 60 chunks a second, and all servers commit to one log. |
| Unchanged chunks are [shared](fulls-shared-chunks.md) | No encoding and no write. |
| 8 workers instead of 4 | A worker waits for its server. Reading ahead within a range would take the same memory and hide only one side's time. |
| The log cursor continues from chunk to chunk | Each chunk decoded a block of every run again. |

Eight comparisons with 32 open runs each would hold about 1 GB (computed from 3.7 MB for each run). Comparisons therefore spill
above 8 runs, and a server with a heap of 2 GiB builds one large pack at a time. Both limits came after the measurements below.

## Measurements

1 GB of 100-byte fields, 3 + 3 processes, a round trip of 60 ms, on one shared 32-core machine at a load average of 65 to 110.
The versions ran one after the other, not alternately. Times are those of the whole command, with its snapshots, and CPU includes the daemons' other work.

| full | version | seconds | agents' CPU seconds | servers' CPU seconds |
| --- | --- | --- | --- | --- |
| unchanged | 6d87944 | 13.6, 15.3, 13.2 | 16.4, 16.2, 14.6 | 19.3, 18.9, 17.9 |
| unchanged | 1efc90b2 | 11.4, 8.9, 8.5 | 14.5, 13.2, 12.4 | 13.4, 11.2, 10.2 |
| after 100 MB of log | 6d87944 | 20.6 | 19.5 | 24.2 |
| after 100 MB of log | 1efc90b2 | 13.2 | 17.0 | 24.4 |

That table is too small to show a steady rate. On separate machines (6 + 6), one full of 14 GB with 3 GB of log ran at 230 MB/s after
14 s of snapshots. That build still read log indexes one by one, and opened the log again for each chunk. **1 GB/s has not been shown.**

## Roofline

From the CPU seconds above, 24 cores bound the agents at 1.9 GB/s, and the servers at 2.3 GB/s unchanged and 1.0 GB/s with
scattered changes. `full.read-rate` allows 1.8 GB/s. In a profile, an agent's samples were 45% reading HFiles and 15 to 23%
hashing. With changes, a server's were 35% decoding and 37% encoding.

A changed chunk is read, written, read and written again as part of a pack. With two replicas that is about three bytes of HDFS
traffic for each raw byte. This is the probable limit on the separate machines, where a restore reached only 390 MB/s; it was not profiled there.
Log that is larger than the table, as after a week at 150 GB/h, is merged in full and then decides the time.
