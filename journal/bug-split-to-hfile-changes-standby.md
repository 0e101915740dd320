# With `hbase.wal.split.to.hfile`, a crash can change a standby (open)

- **Found by** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom.** After a remote RegionServer was killed, the standby showed a cell whose TTL had ended.
- **Cause.** As [at the source](bug-split-to-hfile-changes-source.md).
- **Partial fix.** The remote plugin sets the key to `false` when a RegionServer opens its first region, and `tallow check` fails if the remote configuration has it.
- **Still open.** A RegionServer that has not opened a region can split a WAL, as after a restart of the cluster. HBase loads no class of the remote plugin there. That needs a RegionServer coprocessor, and so a new property in every installation; it was not tried.
- **Test.** `WalSplitModeTest.standbyServerWithARegionKeepsACellTtl`, `SiteCheckTest.remoteSiteThatSplitsWalsToHFilesFails`, and the expected failure `WalSplitModeTest.standbyServerWithoutRegionsKeepsACellTtl`.
