# A NameNode outage during a WAL roll lost a whole WAL without a gap

- **Found by:** an independent tester (a model).
- **Symptom:** 100 rows that a RegionServer acknowledged during the outage were missing from a complete incremental and from the standby. The tenant was healthy.
- **Cause:** The roll went ahead without the plugin's link, and the backlog flag is on the same HDFS. After the server aborted, capture ended at its last link.
- **Fix:** For a dead server, `UnlinkedWals` looks in HBase's own directories for files after each stream's last link. An entry in one proves that the server died with unwritten records, which gives every tenant a gap, as the flag does.
- **Cost:** One listing of the archive for each dead server, and a lease recovery if a failed roll left a file open. The case without a roll has [its own fix](bug-namenode-outage-loses-loss-record.md).
- **Test:** `WalChainTest.unlinkedFileOfADeadServerIsALossIfItHasAnEntry`, which failed before.
- **The tester's script:** passes (one run).
