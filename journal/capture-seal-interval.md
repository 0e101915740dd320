# The seal interval

## Problem

A longer `log.seal-interval` makes fewer and larger objects, which should compress better, and an
older recovery point. The default of 12 s had not been compared with anything.

## Measurement

One dev cluster, 40 Zipf tenants, the mix at 4 MB/s for 24 s per value, a cap large enough that no
shard sealed early, and a load average of 30 to 55. Each value ran once, with its own seed. Files are
all those that a NameNode closed from the start of the traffic until every tenant was current,
commits and status included. No restore was checked in these runs.

| interval | worst age | median age | link bytes per raw byte | files at the source | files at the remote site |
| --- | --- | --- | --- | --- | --- |
| 1 s | 3.8 s | 2.1 s | 0.443 | 3,059 | 3,620 |
| 4 s | 4.8 s | 2.1 s | 0.448 | 1,361 | 1,179 |
| 12 s | 13.0 s | 5.3 s | 0.434 | 967 | 613 |

The expectation that link bytes decide was wrong for this mix: they differ by 3%, and not in order,
so the share of blobs that each seed draws matters as much. The file count differs three- to sixfold.
With 400 tenants and 2 s, thread dumps of the agents and servers showed mostly threads creating HDFS
files.

## Decision

12 s stays. It keeps the age under half of the 30 s goal, and 400 tenants at about 33 seals a second.

At 1 kB/s per tenant the interval does decide link bytes; encoding-link-bytes.md has that measurement.
