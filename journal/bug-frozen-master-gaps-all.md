# A master that froze while it took over gave every tenant a false gap

- **Found by** a developer (a model), as the remainder of [an earlier fix](bug-master-dies-before-plugin-gaps-all.md).
- **Symptom.** A master froze or lost its host between its election and the start of its coprocessors, and a client scanned `hbase:namespace`. Every tenant got `capture_loss` and a re-baseline.
- **Cause.** The RegionServer's call to the master timed out, which counted as an active master without the plugin.
- **Fix.** After a timeout, the marker also has the version of the system namespace's node in ZooKeeper. A master writes that node between its scan and its first DDL, so its successor reports no loss if the version is the same (`MasterElection`).
- **Cost.** One ZooKeeper read at a master's start. The gap remains if ZooKeeper cannot be read or was emptied, or if `hbase:namespace` opens during the freeze, because the master may then have made its scan elsewhere.
- **Test.** `MasterJournalTest.silentMasterIsALossOnlyIfItWroteItsNamespaces`, which fails without the fix. On a cluster, `UnloggedChangeIT.masterThatDiesBeforeItsCoprocessorsStartLeavesNoGap` now also has a master that answers nothing.
