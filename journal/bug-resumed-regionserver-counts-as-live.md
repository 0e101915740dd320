# A fenced RegionServer that created its WAL directory again counted as live

- **Found by** a developer (a model), by reading. The test builds the directories; no RegionServer was paused for it.
- **Symptom.** Capture sampled a server that had aborted, instead of reading its recovered WALs, so its tenants stalled.
- **Cause.** A directory under `WALs/` was the proof of life. HBase creates it again when a resumed server starts another WAL, for `hbase:meta` or with the multiwal provider.
- **Fix.** A server is dead if it has a `-splitting` directory, or a recovered length among its markers.
- **Cost.** Two NameNode calls per RegionServer when the membership changes.
- **Not covered.** The coverage report lists such a server as silent until its directory is gone.
- **Test.** `SourceClusterTest.fencedServerStaysDeadAlthoughItCreatesItsDirectoryAgain`. It failed without the fix.
