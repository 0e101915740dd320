# A server without the repository kept its tenants

- **Found by:** an independent tester (a model).
- **Symptom:** One of two servers lost access to the repository. Its tenants got no backups, commands sent to it failed, and the other server reported their log as advancing.
- **Cause:** Membership, routing and `/v1/health` tested only that a process is alive. `TenantReports.collect` compared each read with the owner's last published report.
- **Fix:** After 20 s without a successful listing, `RepositoryMonitor` takes the server out of its group. While another member exists, it also refuses agents and fails its health check. A reader compares with its own last report once the owner's is outdated.
- **Cost:** One listing a second for each server.
- **Test:** `RemoteReporterTest.logOfAnOwnerThatStoppedPublishingIsNotReportedAsAdvancing` and `ZooKeeperOwnershipTest.memberLeavesAndJoinsAgain`. No test in the build covers the whole takeover.
- **The tester's script:** there is none. In one run with two servers and six tenants, S3 closed the connections of one server. Its health check failed after 19 s; after 60 s every tenant had a new incremental and a current standby. It passed its health check again 2 s after the fault ended.
