# A revert's read spun the source's RPC handlers

- **Found by** an independent tester (a model). A revert of a family with `NEW_VERSION_BEHAVIOR` and a `ROWCOL` Bloom filter never ended. Each retry took another handler, and the region could not close.
- **Cause.** The loop is HBase's. For a named column that a file lacks, the Bloom filter yields a placeholder cell, and `NewVersionBehaviorTracker` answers it with a seek to the same column. HBase consults that filter only for a get of several columns of one family. A tenant that reads whole rows never meets this, but the revert did.
- **Fix.** `CurrentRows` names such a family, and selects its columns with a filter. It does so whatever the family's Bloom type, because older files keep theirs. The filter passes the empty qualifier, since a seek from there would skip the family's older tombstones.
- **Rejected.** One get for each column: the row's cells would have different read points.
- **Cost.** The reply also has the columns whose qualifier begins with a requested one.
- **Test.** `ColumnRequestTest`.
