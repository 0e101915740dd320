# WAL replay brought a dropped family's cells back to the standby

- **Found by:** an independent tester (a model).
- **Symptom:** A family was dropped and added again. After a restart of the remote master and RegionServer, the healthy standby had 100 cells that the source lacked.
- **Cause:** HBase replays every edit above the sequence ids of a store's files, and the new store had none.
- **Fix:** The remote plugin skips recovered edits up to the sequence id of the region's last opening or clean close, all of which were flushed.
- **Cost:** This applies to every user table of the remote site, because a region must open without reading a fence.
- **Test:** `StaleReplayDetectorTest.standbySkipsOnlyTheEditsThatWereFlushed`, which failed before.
- **The tester's script:** passes (one run).
