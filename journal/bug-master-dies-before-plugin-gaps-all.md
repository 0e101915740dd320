# A master that dies while it takes over gives every tenant a false gap (open)

- **Found by:** an independent tester (a model), in 2 of 2 runs. It came with the fix of [masters without the plugin](bug-master-without-plugin-loses-ddl.md), which stays, because that loss was silent.
- **Symptom:** A master dies after its election and before it starts its coprocessors, and a client scans `hbase:namespace` while ZooKeeper names it. Every tenant gets `capture_loss` ("active without the plugin"), a re-baseline and a standby reload. No row is wrong.
- **Cause:** `ActiveMasterHooks` records whichever master ZooKeeper names, at anybody's scan, and `MasterJournal.recover` finds no counter for it.
- **State:** open; no fix was tried, and it has no test. The hook cannot tell the master's scan from a client's. It could ask the master `isMasterRunning`, which is refused until the coprocessors have started; a timeout must still count as active.
