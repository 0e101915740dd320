# An uncovered version replaced a cell of a load into a closing region

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** A version delete ran during a bulk load, and the region then began to close. The source showed an old version instead of the loaded cell with its key, unlike stock HBase. The table was invalidated.
- **Cause:** The plugin rewrites the version that a delete uncovers, and gives the load a later sequence id by another flush. HBase refuses a flush of a closing region.
- **Fix:** A close waits for the load's lock, and does nothing meanwhile. `LoadFlush` waits until the close has reached that point, and calls the flush that the close itself uses. Such a load needs no invalidation either.
- **Cost:** One more private method of HBase. The load waits at most 30 s for the close's own first flush; after that the rewrite can still win, and the table is then invalidated.
- **Test:** `BulkLoadCases.loadIntoAClosingRegionReplacesAnUncoveredVersion`.
