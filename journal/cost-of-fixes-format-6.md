# What the fixes with format 6 cost

Several fixes add work to the live log's path: a second copy of each pack, synced HBase records, and more checks in the plugin's hooks. They were measured together, so no fix has a figure of its own.

`tallow bench live reference --table-size 1GB --warm-up 36s --steady 36s --full-window 48s --restores 2 --seed 41771 --control-calls 108 --set log.cap=10TB` ran alternately on one machine of 32 cores, in this order. No run had a wrong row.

| build | MB/s | worst age, s: median; p99 | standby lag, p99, s | core-s/GB: daemons; standby | added NameNode calls/s |
| --- | --- | --- | --- | --- | --- |
| 86d1aa0c, invalid | 68.0 | 2.13; 13.69 | 18.15 | 78.1; 78.4 | 629 |
| cb248b5c | 79.5 | 1.60; 17.00 | 18.08 | 57.0; 66.3 | 556 |
| 86d1aa0c, invalid | 73.1 | 2.15; 17.73 | 18.53 | 56.6; 70.8 | 638 |
| cb248b5c | 83.2 | 1.69; 6.46 | 14.39 | 56.5; 62.0 | 634 |
| 86d1aa0c | 83.3 | 1.43; 3.13 | 6.23 | 59.2; 67.0 | 658 |
| cb248b5c | 81.4 | 1.71; 3.50 | 5.51 | 54.3; 67.1 | 583 |

The invalid runs missed the write rate. In the first two runs the host withheld 145 and 215 s of CPU time; why the third was slow is unknown.

CPU time and calls show no cost. The median age is about 0.25 s above the release's only valid run, so a regression is not ruled out. The copy of each pack is the first thing to measure alone.

These costs were not measured: reads at the source, which now allocate a tracker of discards; the file check of `promote --all` with many tenants; folds after a server's death; and reads of a new clone.
A forced promotion of a switched tenant, with the source's HBase dead and its agent alive, took 66 s once, against 32 s for a tenant that had never switched.
