# A crash after a flush with cell TTLs gave the table a false gap

- **Found by:** an independent tester (a model). It came with [the logging of dropped versions](bug-restore-uncovers-dropped-version.md).
- **Symptom:** A flush dropped a version below a put with a TTL, while a client wrote other rows. A later kill of the RegionServer gave the event "HBase's WAL replay brought back cells that DDL had removed", without any DDL.
- **Cause:** After its resets, the plugin writes the region's `.seqid` file, so that no opening reuses their ids. `StaleReplayDetector` took every edit up to that id for flushed.
- **Fix:** A file that the plugin writes contains the id of HBase's last one, and the detector reads that. HBase reads only the name.
- **Cost:** One more rename after the resets of a flush or compaction. A file of an earlier plugin can still cause the gap, until its region reopens.
- **Test:** `DroppedVersionsTest.resetsReserveTheirIdsAndLeaveEarlierEditsUnflushed`, which fails without the fix.
