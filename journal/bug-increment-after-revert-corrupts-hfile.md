# An increment of a reverted cell corrupted the source's table

- **Found by:** an independent tester (a model).
- **Symptom:** The row became unreadable, and its flush wrote a corrupt file. No release had this bug: it came with the fix of [inherited TTLs](bug-revert-cell-ttl-expires-later-writes.md), whose test and script never flushed.
- **Cause:** HBase's wrapper for a cell with new tags reports two bytes too many if there are none.
- **Fix:** The plugin builds a plain `KeyValue`.
- **Cost:** None.
- **Test:** `OriginalTtlObserverTest`; the cluster test now flushes.
- **The tester's script:** passes.
