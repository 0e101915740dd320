# A master without HDFS and ZooKeeper can lose DDL without a gap (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** A master that reaches neither lets an operation proceed, and dies. The journal has neither the operation nor a loss.
- **Cause.** `JournalWriter` only logs its failure to set the flag in ZooKeeper, so the successor finds no backlog flag.
- **Fix.** Not attempted. The case [with ZooKeeper](bug-namenode-outage-loses-ddl.md) is fixed.
- **Cost.** None.
- **Test.** `MasterJournalTest.masterThatDiesWithoutHdfsAndZooKeeperIsALoss`, which is expected to fail.
