# A master without HDFS and ZooKeeper could lose DDL without a gap

- **Found by** a developer (a model), by reading.
- **Symptom.** A master that reached neither let an operation proceed, and died. The journal had neither the operation nor a loss.
- **Cause.** The [backlog flag](bug-namenode-outage-loses-ddl.md) was in ZooKeeper, which HBase does not need to complete a procedure.
- **Fix.** The flag is a cell of the master's local region, where HBase stores its procedures. Both share one WAL, so a master that cannot set the flag cannot complete the step either, and its successor runs the hook again. The flag also outlasts a deletion of HBase's nodes in ZooKeeper.
- **Cost.** One cell stays in that region for each master that ever had a backlog. A flag that a build between 0.3.0 and 0.4.0 left in ZooKeeper is not read.
- **Test.** `MasterJournalTest.masterThatDiesWithARecordThatHdfsRefusedIsALoss`, which fails without the flag. Its masters now have real local regions and no ZooKeeper, so it replaces the expected failure, which mocked the flags.
- **On a cluster.** With ZooKeeper killed, and quotas that refused the record and the flag in HDFS, a master added a family and was killed. The tenant had a gap (one run).
