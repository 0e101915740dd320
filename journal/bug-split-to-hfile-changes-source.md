# With `hbase.wal.split.to.hfile`, a crash changed the source without log or gap

- **Found by** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom.** After a RegionServer was killed, the source showed a cell whose TTL had ended. The standby did not, and there was no event.
- **Cause.** HBase writes the recovered HFiles without tags, and loads them without a hook or a check of their sequence ids.
- **Fix.** The source's plugin sets the key to `false` in each RegionServer, before that can split a WAL.
- **Cost.** The source recovers from recovered edits, HBase's default, for all namespaces and also under the kill switch.
- **Test.** `WalSplitModeTest.sourceKeepsACellTtl`, which failed before. The reproduction passes on a cluster.
