# A hung standby NameNode delays every restore (open)

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** With the second NameNode active and the first one paused, each restore of a few megabytes takes minutes longer.
- **Cause.** Tallow's own clients start at the NameNode that their process last failed over to, and no longer wait. The wait is in the RegionServer: `SecureBulkLoadManager` opens a new HDFS client for the request's user and another for the source files, and closes them after the load. Each starts at the first NameNode, with the site's RPC timeout. A thread dump showed a handler in that client's `getFileInfo`, and the RegionServer logged a load of 120.3 s.
- **Not tried.** The plugin could change the RegionServer's failover provider, which would affect every HDFS client of HBase. Writing a restore as puts avoids the load, at several times the cost.
- **Test.** None. An expected failure in `NameNodeFailoverIT`, which paused the first NameNode and restored one small table, passed in one run, so it was removed. The cause of that pass was not traced; a client may choose its first NameNode at random.
