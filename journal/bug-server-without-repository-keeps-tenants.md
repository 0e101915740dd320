# A server without the repository keeps its tenants

**Open.** Found by an independent tester (a model). One of two servers lost access to the repository. Its tenants got no backups, commands sent to it failed, and the other server reported their log as advancing.

**Cause.** Membership, routing and `/v1/health` test only that a process is alive. `TenantReports.collect` compares each read with the owner's last published report, so the log seems to advance at every read.

**Test.** `RemoteReporterTest.logOfAnOwnerThatStoppedPublishingIsNotReportedAsAdvancing` is expected to fail. It covers only the wrong status; the takeover needs a cluster.
