# A standby lost a store file while its region was closed, and was promoted as healthy

- **Symptom.** A store file was deleted while its table was disabled. The copy stayed `healthy`, and was promoted without 50 of its 200 rows. With a corrupt file instead, the region never opened, and HBase could not drop the table for a reload.
- **Cause.** HBase opens whatever it finds in a store's directory. The [scrub](bug-standby-loses-mob-files.md) compares only an open region's list of files with HDFS.

| option | why not, or why |
| --- | --- |
| HBase's `FILE` store file tracker | The region then does not open, so the table cannot be dropped. Every standby would need a migration. |
| File counts or sizes in the catalog | Compactions change them without the server's knowledge. |
| A chain of sequence ids in the files' metadata | Misses the loss of the newest file. |
| A list in the region's directory | Is lost with that directory. |
| **A list for each store in the table's directory** | Chosen. HBase deletes it with the table. |

## Fix

`InventoryKeeper` writes the list at each flush, compaction and bulk load, and checks it when the region opens or closes. A loss marks the table, so a split does not hide it, and the scrub then has the table loaded again. The server checks the lists of a disabled table itself.
A standby's region opens each listed file first, and moves one that is malformed out of the store.

A table's lists are lost with its directory. So is HBase's `.tabledesc`, whose absence is then the evidence.

A store with a newer file that the list lacks is not checked: a RegionServer with an older plugin may have compacted it, and a rolling upgrade would reload tables.

- **Cost.** One small file for each flush or compaction at the remote site, and a second reading of each file's trailer when a region opens. Not measured.
- **Not covered.** An enable after the loss of the directory needed [another fix](bug-enable-of-lost-table-directory-stalls-standby.md). With the `FILE` tracker, a region with a missing or corrupt file still does not open, which is reported.
- **Tests.** `StandbyFileCases.promotionFirstLoadsATableThatWasDamagedWhileDisabled` and `onlyAnUnexplainedRemovalOfAFileIsALoss`.

## New regions

A split's daughter, a merged region and a clone had no list until they first opened, so a file that vanished before then left no evidence.

| option | why not, or why |
| --- | --- |
| The master lists the files that it has created | Misses a parent's file that vanished after the parent's close. |
| The region finds its parents among its table's directories | Creating a table of 2,000 regions would read four million files. |
| **The first list is derived from the parents' lists** | Chosen. Each listed file that overlaps the new region's rows must have a link or reference there. |

The master does that for a split or merge, before it assigns the region. A clone has no such hook, but its region has the id and keys of the staging table's, so it finds that list itself.

- **Cost.** Two NameNode calls for each store of a region that opens for the first time, and one for any other; a split also reads each of the parent's trailers at most once. Not measured.
- **Tests.** `StandbyFileCases.fileThatIsDeletedBeforeAFirstOpeningIsALoss` and `fileThatIsDeletedBeforeACloneIsALoss`.
