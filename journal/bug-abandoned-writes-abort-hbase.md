# Abandoned writes made the NameNode refuse HBase's WALs

- **Found by** an independent tester (a model), in an overload run on 37 machines. The remote master and ten RegionServers aborted with "could only be written to 0 of the 1 minReplication nodes", while all DataNodes were up.
- **On one machine.** Sixty concurrent writes and one paused DataNode of three leave the NameNode's `blockScheduled` raised for good; the abort itself needs small disks as well.
- **Cause.** The NameNode counts a block against each target until the target reports it or the client abandons it. Deleting the file does neither, and the count expires after 10 to 20 minutes. Placement multiplies it by the *requested* block size, so Tallow's small blocks still fitted and WALs did not.
  An overloaded process suspected healthy DataNodes, and each suspicion made it give up every slow write.
- **Fix.** A write that is repeated, fails or is interrupted abandons its block first, and its stream gets no further one. Only a write whose pipeline has the new suspect is repeated. A ping gets four times the slowest answer's time, because in an overloaded process all of them are slow.
- **Left.** A killed process leaves the blocks of its running writes, as any HDFS client does. The NameNode cannot abandon an erasure-coded block, so such a write is never repeated. The overload run was not repeated.
- **Tests.** `ObjectStoreContractIT.abandonedHdfsWritesLeaveNoScheduledBlocks` and `DataNodeMonitorTest`.
