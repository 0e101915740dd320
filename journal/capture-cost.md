# Capture's NameNode calls and parse time

## Parsing

The parse benchmark had one table, which hid a cost: for each entry, HBase's `TableName.valueOf` compares the name with every table that the process has seen. HBase's reader also allocates a 4 kB buffer for each key, and reads through three stream wrappers.

The parser now decodes keys from an array and looks names up in a hash map. That also removed its own scan of each key for the cell count. The changes were not measured apart.

MB/s per CPU second in `WalParseBenchmark`; three rounds each, one version after the other, on an overloaded machine:

| entry | tables | before | after |
| --- | --- | --- | --- |
| 1 cell of 20 B | 1 | 97 to 103 | 122 to 207 |
| 1 cell of 20 B | 400 | 58 to 59 | 152 to 197 |
| 10 cells of 100 B | 400 | 288 to 396 | 370 to 410 |
| 1 cell of 1,000 B | 400 | 283 to 293 | 863 to 1,097 |
| 1 cell of 1,000 B | 4,000 | 93 to 104 | 456 to 798 |

At 83 MB/s, parsing now takes 0.1 to 0.5 cores. Each cell is still copied from HBase's form into Tallow's and then into the slice; removing one copy could save only part of that, and would put HBase's layout into the capture code.

## NameNode calls

Calls per second in the NameNode's audit log, over 40 s of a dev cluster with 6 RegionServers, 2 agents, 8 shards and default intervals; one run each. Only the paths of WALs, plugin records and shards are counted, so the staged creation of a file is not.

| calls | format 2 release | now | change |
| --- | --- | --- | --- |
| kill switch, fences and selection | 9.7 | 6.4 | a server lists one directory for all three |
| listing `WALs/` | 4.2 | 0 | only after its modification time changes |
| whether a server is live or covered | 5.4 | 0 | taken from that listing, and remembered |
| the spool's counters | 0 | 4.0 | [new](capture-completeness.md) |
| opening a live WAL | 3.0 | 3.0 | |
| all WAL and plugin paths | 43 | 31 | also, old records expire hourly instead of every 5 s |
| shard logs and batches | 109 | 48 | notifications in place of polling |

Most of the rest does not grow with the cluster. Each RegionServer adds 1.5 calls per second; with six agents it added 3.2. For 120 servers that is 180 against 384 (computed).

Two further savings of 0.5 calls per server and second were left out. A stream sees only the length at which it was opened, so not reopening needs block locations forged for Hadoop's private client classes. And if only the master counted samples, a RegionServer would notice an emptied spool only in its audit, once a minute.
