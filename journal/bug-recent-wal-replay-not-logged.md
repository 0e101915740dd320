# WAL replay brought back recently written cells without a gap

- **Found by:** an independent tester (a model).
- **Symptom:** A region was truncated within 30 s of a write. After a crash, the source had 100 cells that a complete incremental and the standby lacked, and there was no event.
- **Cause:** `StaleReplayDetector` allowed 30 s of clock skew before the region's creation, and took edits in that time for the new region's.
- **Fix:** Every replayed edit from before the region's creation invalidates the table.
- **Cost:** The test compares a RegionServer's clock with the NameNode's. A clock that lags by more than a region takes to open can cause a needless gap after a crash. One that leads by more than the DDL takes can still hide a replay.
- **Test:** `StaleReplayDetectorTest.editJustBeforeTheRegionsCreationIsStale`, which failed before.
- **The tester's script:** passes (one run).
