# Deleting a region during a WAL split loses other tenants' edits at the remote site (open)

- **Found by:** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom:** A table was dropped while a remote RegionServer's WAL was split, and another namespace kept 1 of its 10 acknowledged rows. Nothing tells a standby of such a loss.
- **Cause:** As [at the source](bug-abandoned-wal-split-loses-source-edits.md).
- **State:** Open.
- **Test:** `UnloggedChangeIT.dropDuringAWalSplitKeepsOtherRowsOfTheRemoteSite`, which is expected to fail.
