# A colon in `node.name` stopped the recovery points of idle tenants

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** The server could create no group log on HDFS.
- **Cause.** The log's directory had the unescaped name.
- **Fix.** A colon and a slash are escaped. Other names are unchanged, so existing logs keep their authors.
- **Test.** `FrameReceiverTest.groupLogOfAnyNodeNameIsOneValidHdfsName`.
