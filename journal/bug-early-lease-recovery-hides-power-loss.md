# An early lease recovery hid a power loss

- **Found by:** the developer (a model) of the [check for power losses](bug-power-loss-takes-uncaptured-writes.md).
- **Symptom:** A WAL's writer and all its DataNodes lost power. The NameNode or an operator recovered the lease before HBase's split, and the block was copied to a DataNode that had kept running. That DataNode then counted as proof, and no gap was reported.
- **Cause:** The pipeline was recorded only by the RegionServer that found the dead server's file still open.
- **Fix:** The writer records each new file's block and DataNodes in the background. If the file was closed before its pipeline was recorded, only those DataNodes count.
- **Cost:** Three NameNode calls for each roll, and one marker for each stream.
- **Not covered:** A power loss before that marker is stored, or after HDFS has begun a second block of the file or replaced a DataNode of its pipeline, which only the `filesystem` provider does. Each also needs the early recovery and the copy.
- **Test:** `PowerLossIT.powerLossIsALossAlthoughAnotherProcessRecoversTheLeaseFirst`.
