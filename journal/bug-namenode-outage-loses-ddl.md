# A NameNode outage during an alter lost it without a gap

- **Found by:** an independent tester (a model).
- **Symptom:** Every later write to an added family was missing from a complete incremental and from the standby. The tenant was healthy.
- **Cause:** HBase completes a procedure in its open WAL without a NameNode. The plugin could store neither the record nor its backlog flag, and the master stopped before HDFS returned.
- **Fix:** A master also sets the flag in ZooKeeper before a hook returns without its record, and deletes it once the record is stored. Its successor records a gap for either flag.
- **Cost:** A gap for every tenant after such a failure. A [later fix](bug-isolated-master-loses-ddl.md) moved the flag out of ZooKeeper.
- **Test:** `MasterJournalTest.masterThatDiesWithARecordThatHdfsRefusedIsALoss`, which failed before.
- **The tester's script:** passes (one run).
