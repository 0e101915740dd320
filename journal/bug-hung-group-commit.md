# A group commit that hung stalled all tenants of its server

- **Found by** a review of the group log. It was a known issue.
- **Symptom.** One request to S3 without an answer, or a DataNode that answers pings while its disk hangs, stopped every recovery point of a server for 25 s or more. With one of three DataNodes blocked in `fsync` for 45 s, frames waited for all 45 s.
- **Cause.** A server made one commit at a time, and repeated a call only after the client's timeout or a failed ping.
- **Fix.** The calls of a commit are hedged after 1 s. A DataNode that alone has completed no write since a stalled one began is suspect for 30 s. Two commits may overlap. Beside the old code in that same run, the longest wait was 3.2 s. [The journal of the speed work](speed-group-commit.md) has the other measurements.
- **Cost.** With three DataNodes, such a hedge has two replicas until the NameNode adds the third. A hung PUT can take effect after its hedge, as one that timed out always could.
- **Still open.** Two DataNodes, erasure coding, a NameNode without HA and a repository in a directory have no other path. The overlap does not help there: a commit awaits a pack of up to 8 MiB under the writer's commit lock. `OverlappingCommitTest.packWriteThatHangsOnItsExecutor…` is expected to fail.
- **Tests.** `GroupLogFaultTest.packWriteThatHangs…`, `ObjectStoreContractIT.hdfsCommitsAndPacksOvertakeAHungTransfer`, `S3FaultTest.hungRequestsOfAGroupCommitAreHedged`, `HedgedCallsTest`, `DataNodeMonitorTest.stalledWrite…`.
