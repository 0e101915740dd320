# With `hbase.wal.split.to.hfile`, a crash changed a standby

- **Found by** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom.** After a remote RegionServer was killed, the standby showed a cell whose TTL had ended.
- **Cause.** As [at the source](bug-split-to-hfile-changes-source.md). A first fix set the key to `false` when a region opened, but a RegionServer without regions splits WALs too, as after a restart of the cluster.
- **Fix.** The remote plugin has a RegionServer coprocessor, which HBase loads before the server reports to the master.
- **Cost.** One more property at the remote site. `tallow check` warns without it, and fails if the site then splits to HFiles.
- **Test.** `WalSplitModeTest.standbyServerWithoutRegionsKeepsACellTtl`, which failed before, and `SiteCheckTest`. On a cluster whose only remote RegionServer was killed and restarted, the cell expired.
