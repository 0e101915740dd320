# After a crash, a purge did not cover the last bulk load

- **Found by:** a developer (a model), by reading. The test reproduced it on a cluster.
- **Symptom:** After a load, a RegionServer's crash and a major compaction, copies showed a loaded put that the source had dropped with its tombstone.
- **Cause:** HBase reuses the sequence ids that only markers had. The purge's limit was below the id of the load's marker, so the put counted as written after the compaction.
- **Fix:** A region that opens with a bulk-loaded file skips 10,000 ids. An opening that logs a recovered load stores its marker's id in HBase's sequence id file.
- **Cost:** None measurable. The bound assumes fewer than 10,000 consecutive markers between a load's flush and its own marker.
- **Test:** `BulkLoadCases.purgeAfterACrashCoversTheLastLoad`, which failed without the fix. A second crash after a recovered load has no test.
