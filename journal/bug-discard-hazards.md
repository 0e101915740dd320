# Four faults of discards: the kill switch, family version tombstones, loaded markers, a late sweep

All were found by reading, and shown on a real region in one process (`DiscardHazardsTest`). Each passes without its trigger.

## The kill switch made a running sweep endless

- **Symptom.** With the kill switch set during a sweep, one displaced version got 20 probes, until the test refused the next. The sweep held a compaction thread and wrote to the WAL without a pause. An exclusion of the namespace takes the same path.
- **Cause.** With the hooks off, a probe discards nothing, and counts as a write that no hook has examined. So it requested another sweep, and the loop never looked at the switch.
- **Options.** A check between two passes would let a pass over a large store go on. `NotServingRegionException` would fail the compaction that waits for the sweep.
- **Fix.** The sweep checks the switch before each chunk and batch, and ends as after a refused probe. It keeps its scope. The cost is one volatile read for each check.

## A masked put discarded a live one

- **Symptom.** With `VERSIONS=1` and mixed TTLs: a put at timestamp 1, a family version delete at 10, a reopening, and a put with a TTL at 10. The tombstone masks the second put, so stock HBase always returns the first. The region and its log had lost it.
- **Cause.** A put above the store's timestamp bound adds its marker without a read. The bound in a sweep's record, and the one from reading a file, omitted family version tombstones. Only a field in memory had them.
- **Fix.** `computeTimestampBound` includes them. It costs a read for a put at or below such a tombstone.

## A bulk load of a copied store file

- **Symptom.** A file with a marker was loaded above an older put. After the newer put had expired, the region had no version, and a restore had the older one.
- **Cause.** The store applies a loaded marker, with the load's sequence id. The log has it as a version tombstone at its reserved timestamp, which removes nothing.
- **Options.** Refusing the load would break a tenant's migration. Converting loaded markers to discards in the log is exact, but needs a form for scopes of kind `OWN`. Ignoring them in the store is the best result, but a delete tracker does not know a cell's file.
- **Fix.** A load whose file has a reserved timestamp as its greatest is a gap of the table, so no wrong cut is offered. It misses the markers of a FIFO store, and those in a file with a still greater timestamp.
- **The source.** The loaded marker could also hide a live put there, because all cells of the file have one sequence id. A flush now adds the marker's own sequence id to its value, for nine bytes, and under another id it has no scope. A load that happens to get that very id is not told apart, which is one reason to keep the gap.

## A put that expired before its sweep

- **Symptom.** Without the hooks, a put with a TTL overwrote one without, and a full was taken. The put expired before the sweep. The region then showed the older value for good, and a restore showed none.
- **Cause.** A full has one put of each key. The sweep skipped expired puts, so it saw nothing to discard or to log.
- **Options.** Discarding the older value would delete one that clients may have read for months, and the sweep cannot tell whether the newer put had expired on arrival. A gap would re-baseline a table for one cell.
- **Fix.** The sweep probes such a column, which logs its remaining versions. Cuts between the expiry and the sweep have the answer that a compaction would have given.
- **Why the older value still returns.** The files are the same whether the newer put expired a second or a month ago. So a sweep would delete values that clients have read, unless reads waited for it, for as long as the store takes to read. The answer is stock HBase's, and the copies follow it. `putThatExpiresBeforeItsSweepUncoversNoVersion` is expected to fail.

## Markers and other readers

These tests are in `DiscardMarkersTest`.

- **FIFO compaction.** A stored marker had the timestamp of the put that it displaced, so a reader without the plugin missed every put that had overwritten another with a shorter TTL. A flush now takes the next timestamp that the column lacks. A put of another flush can still have it, which is an expected failure. No form avoids that: FIFO deletes a file only if all its timestamps are past, a client may write at any of those, and HBase treats every type of tombstone as one of its timestamp.
- **The import of a raw export** removes no live put: a stored marker has no scope under another sequence id. A revert's version marker is imported as the version delete that any other reader takes it for.
- **A bulk load with a version marker** got no gap if its file came from a FIFO store or had a still greater timestamp, and the log took the marker for a tombstone of a repeated put. It is now logged as the discard that the store applies (`RegionCursorTest.loadLogsAVersionMarkerAsADiscard`).
- **`KEEP_DELETED_CELLS`.** HBase gives neither its tracker nor a filter a tombstone above a scan's time range. Such a scan gives stock HBase's answer, which is an expected failure.
