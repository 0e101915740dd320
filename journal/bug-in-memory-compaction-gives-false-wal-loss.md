# A crash reloaded a standby that has in-memory compaction

**Finder.** An independent tester (a model), who tested the fix of [a lost WAL](bug-lost-remote-wal-leaves-standby-healthy.md).

**Symptom.** A family had `IN_MEMORY_COMPACTION` `EAGER` or `ADAPTIVE`, and its rows were overwritten. After a WAL roll and a kill of the standby's RegionServer, `standby_data_loss` reloaded the table, although no WAL was damaged.

**Cause.** The record of required edits lost an id only when a store file covered it. A split goes by another number: the WAL's lowest unflushed id of the family, which the RegionServer reports to the master. An in-memory compaction that drops the cells of the oldest edits raises that number without writing a file.

**Fix.** `WalLossDetector` also removes the ids below the WAL's number: with each write, and after each in-memory compaction. The latter writes the record only if it removes an id that no store file covers. Every edit that HBase still recovers stays required.

| option | why not |
| --- | --- |
| Remove the ids only with the next write | The compaction follows the last write. |
| No in-memory compaction on a standby | It changes the standby's flushes, and a promoted copy needs it again. |
| Do not check such families | Their real losses would go unnoticed. |

**Cost.** One ZooKeeper write for each such compaction, and one lookup in the WAL's accounting for each family of a write.

**Not covered.** HBase raises its number before the hook runs. If it reports the number and dies before the ZooKeeper write ends, the table is still reloaded needlessly.

**Other edits that a split omits.** These were checked by reading HBase's source, and need no change:
- A flush of any cell writes a file with its id, even if every cell has expired. A stripe store was suspected, but a test on a local region showed that it does too.
- A compaction keeps the greatest id of its store.
- A dropped family needs no edit, and a deleted region never opens.

**Tests.** `WalLossDetectorTest`.
