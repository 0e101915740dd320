# A master that died while it took over gave every tenant a false gap

- **Found by:** an independent tester (a model), in 2 of 2 runs. It came with the fix of [masters without the plugin](bug-master-without-plugin-loses-ddl.md).
- **Symptom:** A master died after its election and before it started its coprocessors, and a client scanned `hbase:namespace` while ZooKeeper named it. Every tenant got `capture_loss` ("active without the plugin"), a re-baseline and a standby reload. No row was wrong.
- **Cause:** `ActiveMasterHooks` recorded whichever master ZooKeeper named, at anybody's scan, and `MasterJournal.recover` found no counter for it.
- **Fix:** The hook first calls `isMasterRunning`, which HBase refuses until the coprocessors have started. A master that refuses the call or the connection is not recorded.
- **Cost:** A scan of `hbase:namespace` waits up to 5 s for a master that is not recorded yet. A timeout has [its own fix](bug-frozen-master-gaps-all.md).
- **Test:** `UnloggedChangeIT.masterThatDiesBeforeItsCoprocessorsStartLeavesNoGap`, which creates the ZooKeeper node of such a master. It failed without the fix. No test has a live master that is still starting.
- **A second case:** Another independent tester (a model) saw the gap once more, with a client that scanned every 50 ms. A master that is killed during the call closes the connection, which counted as active. The hook now repeats a failed call, up to three calls within the 5 s, and the dead master refuses the next. The same test has a socket that closes during the call.
- **The tester's script:** none was kept for this case. The one for masters without the plugin still passes.
