# A key in two files of one bulk load changed its value without a write

**Symptom.** Two files of one load had different values for one key and timestamp. The source and its copies showed the
smaller file's. After a minor compaction or a split, the source showed the other, and the copies did not follow.

**Cause.** HBase gives a load's files one sequence id, and breaks the tie by file size. A compaction of some of them
changes the sizes. A split adds one to the id of each file that spans its key, in the upper daughter.

| option | result |
| --- | --- |
| Refuse the load | Breaks a load that stock HBase accepts. |
| A gap at the load | The value can still change after the table full. |
| Ids above the load's | A store's greatest id must not pass an unflushed write, or WAL replay skips that write. |
| Ids below the load's | Earlier writes with those ids would replace loaded cells, unless no write has them. |
| Skip ids while writes are excluded, and then flush | Chosen. |

**Fix.** `LoadedFileOrder` compares the files whose row ranges overlap. If two differ in a key's value, the load skips
two ids for each file and flushes. The files get ids two apart, in the order that HBase prefers at the load, so the
source's first answer is unchanged and stays. Under `NEW_VERSION_BEHAVIOR` the ids also decide what a loaded tombstone
masks, so such a load is a gap in its table as well. So is one into a region that cannot flush.

**Cost.** Files with disjoint row ranges cost nothing. Overlapping ones are compared for at most 1 s, and then count as
sharing a key. Such a load causes two more flushes, of which the second blocks the region's writes.

**Not covered.** Files that were loaded earlier, or into a region that cannot flush, keep one id until a compaction
merges them. New ids need unused ones below the load's, which only a flush at the load can reserve.

**Test.** `LoadedFileOrderTest`: three of its four cases failed without the fix, the compaction's with the other value.
`TableChangeIT.keyInTwoFilesOfOneLoadKeepsItsValueAfterASplit` loads two families and splits the region.
