# A standby that lost a WAL stayed healthy

**Finder.** An independent tester (a model).

**Symptom.** The remote site lost power just after a RegionServer had rolled its WAL, or lost the DataNodes of an open WAL. The standbys came back `healthy` without up to a third of their rows, and a promotion printed loss `none`.

**Cause.**
1. The asynchronous WAL writes its trailer without a sync. HDFS refuses replicas that are shorter than their closed file, so the synced edits became unreadable too.
2. HBase recovers whatever WALs it finds. The standby's mark is in another region, usually on another WAL, and the scrub knew only store files.

**Fix.**
1. `TrailerSyncWriter` syncs the trailer in each RegionServer that syncs store files.
2. `WalLossDetector` records, before each reply to an applier, the sequence id of the last edit of each family in each WAL file, in one znode for each region. The next opening after a crash must find each id in a store file or a recovered edit. Otherwise it sets the table's loss marker, which the scrub and every change of primary already read. A cell in `hbase:tallow_standby` makes the next step scrub first.

| option | why not |
| --- | --- |
| One sequence id for each region | The first find lost an older WAL and kept the newest, so the greatest id was recovered. |
| One id for each file, for all families | A split omits the edits of a flushed family, so the last edit says nothing about another family's. |
| Compare during or after the replay | The replay flushes. After a second crash, the store files' ids would cover the missing edits. |
| A file in HDFS | It is lost with the same DataNodes, or shortened by the same power loss. |
| The NameNode's metadata | One call for each region and request, where ZooKeeper takes one for all of them. |
| The mark's row | A region must open without that table, and puts and jobs would have to carry ids to the tenant's server. |
| Refuse writes after a loss | A tenant without writes would still advance, and a staging table would stall its load. |

**Cost.** One ZooKeeper transaction after each WAL sync of an applier's request, shared by concurrent requests; one more shared read for each step; one read of a znode for each opening; a second read of the recovered edits after a crash; one disk sync for each roll.

`StepRateBenchmark`, without a delay of `fsync`, could not resolve that cost. It ran once each at a load average of about 200, and omits the step's extra read. With the records it made 196, 1,231 and 2,420 steps/s at 16, 128 and 512 threads; without them, 163, 1,012 and 1,445. The difference is noise.

**Not covered.**
- A loss of ZooKeeper's data together with the WAL, and edits that an older plugin acknowledged.
- A WAL of `hbase:tallow_standby` that is lost while a later one, with the last mark, survives. The index of masked puts and the records of purges could then lack entries. This was not reproduced.
- HBase sends a block's last packet without the sync flag, so the DataNode's rename of the replica is not synced. If a power loss undoes it and HDFS refuses the replica, the second part reloads the tables.

**Restores.** They write their staging tables only as HFiles, so no WAL holds their cells.

**Tests.** `StandbySyncIT.lostWalReloadsItsTableAndACrashDoesNot`, `RequiredEditsTest`.
