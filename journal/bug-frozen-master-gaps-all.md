# A master that froze while it took over gave every tenant a false gap

- **Found by** a developer (a model), as the remainder of [an earlier fix](bug-master-dies-before-plugin-gaps-all.md).
- **Symptom.** A master froze or lost its host between its election and the start of its coprocessors, and a client scanned `hbase:namespace`. Every tenant got `capture_loss` and a re-baseline.
- **Cause.** The RegionServer's call to the master timed out, which counted as an active master without the plugin.
- **Fix.** After a timeout, the marker also has the zxid of the master's election. A master writes every namespace's node in ZooKeeper before it runs DDL, so its successor reports no loss if those nodes are older (`MasterElection`).
- **Cost.** One ZooKeeper read at a master's start. The gap remains if ZooKeeper cannot be read or was emptied.
- **Test.** `MasterJournalTest.silentMasterIsALossOnlyIfItWroteItsNamespaces`, which fails without the fix. On a cluster, `UnloggedChangeIT.masterThatDiesBeforeItsCoprocessorsStartLeavesNoGap` now also has a master that answers nothing.
