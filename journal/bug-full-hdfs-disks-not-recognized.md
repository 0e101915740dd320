# A repository on full HDFS disks was not recognized as full

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** With full DataNodes instead of an exhausted quota, a promotion, a restore or the abandonment of a failback would fail instead of using the overflow storage. Not reproduced on a cluster.
- **Cause:** `OverflowPromotions.LACK_OF_SPACE` did not match the NameNode's "could only be written to 0 of".
- **Fix:** It matches that error if at least one DataNode is running.
- **Cost:** Running DataNodes that refuse a block for another reason also count as full. The overflow storage helps only if the remote HBase's own file system has space.
- **Test:** `OverflowPromotionsTest`, with the message of Hadoop 3.4.2. It failed before.
