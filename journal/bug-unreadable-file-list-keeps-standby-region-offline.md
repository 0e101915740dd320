# A lost block of a store's file list kept an intact region offline

**Finder.** An independent tester (a model).

**Symptom.** After all replicas of `TABLE/.tallow/FAMILY/REGION` were lost, each opening of the region failed. The tenant stayed `stalled`, and nothing repaired it.

**Cause.** `StoreInventory` expected only a missing list, not an unreadable one.

**Fix.** An unreadable list counts as an empty one, as after a crash during its write, and the opening writes it again. An unreadable loss marker still counts as a loss. A reload for each unreadable list was the alternative, but an outage of DataNodes would then reload intact tables.

**Cost.** That opening waits for the HDFS client's retries. A store file that was deleted while the region was closed goes unnoticed if its list is unreadable at the same opening; lost blocks of store files are still found by the scrub.

**Test.** `StoreInventoryTest`.
