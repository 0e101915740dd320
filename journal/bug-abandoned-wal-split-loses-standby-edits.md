# Deleting a region during a WAL split lost other tenants' edits at the remote site

- **Found by:** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom:** A table was dropped while a remote RegionServer's WAL was split, and another namespace kept 1 of its 10 acknowledged rows. Nothing tells a standby of such a loss.
- **Cause:** As [at the source](bug-abandoned-wal-split-loses-source-edits.md).
- **Fix:** The remote plugin installs the same writer, when its RegionServer coprocessor starts and when a region opens.
- **Cost:** As at the source. Without `hbase.coprocessor.regionserver.classes`, of which `tallow check` warns, a RegionServer has the fault until it opens a region.
- **Test:** `UnloggedChangeIT.dropDuringAWalSplitKeepsOtherRowsOfTheRemoteSite`, which failed before, and `WalSplitModeTest`.
