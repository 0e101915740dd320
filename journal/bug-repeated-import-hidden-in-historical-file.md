# A historical file hid an import that was repeated after a revert

- **Found by:** an independent tester (a model).
- **Symptom:** With `hbase.enable.historical.compaction.files`, rows that were imported again after a revert vanished from ordinary scans at the next minor compaction. The copies had them.
- **Cause:** HBase's `StoreFileWriter` applies tombstones by its own rules. It took the revert's version marker for a tombstone of the later put, and wrote that put to the historical file, which such scans skip.
- **Fix:** The plugin removes the entry `HISTORICAL` from each file's metadata in memory, so every read includes the file. That also returns the puts in files that were written earlier.
- **Rejected:** Doing so only for stores with markers. A historical file does not reveal the markers of its sibling, and HBase reads the entry before it has opened the others.
- **Cost:** That setting, which is off by default, no longer speeds up reads.
- **Test:** `VersionMarkerTest.repeatedPutIsVisibleAfterAMinorCompactionWithHistoricalFiles`.
