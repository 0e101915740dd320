# The dev cluster's link outage spared the servers' connections to the source

- **Found by:** an independent tester (a model).
- **Symptom:** With `dev link --down`, servers still wrote the source's standby, changed its role and fenced it. So no test had an outage with the remote site as primary.
- **Cause:** HBase and HDFS advertise their own addresses, which one machine always reaches.
- **Fix:** The emulator also listens on `127.0.0.2` with the source's ports. The servers get a ZooKeeper address, an RPC client and a socket factory that connect there.
- **Rejected:** Another host name for the source, which changes `hbase.rootdir` for every client. Network namespaces, which the suite cannot require.
- **Regression:** The first socket had no channel, without which HDFS reads no block, so a restore to the source of a dev cluster never ended. A tester's script showed that.
- **Remains:** Benchmarks, the demo and the earlier cluster tests keep the direct route, so their figures and faults are unchanged.
- **Test:** `RemotePrimaryOutageIT`.
