# A tenant's token sees exceptions and repository paths

**Open.** Found by an independent tester (a model). After a restore met a missing object, the job's error and the tenant's events held the NameNode's stack trace.

**Cause.** `TenantScope.readOwnEvents` filters events but not their messages, and `RestoreRoutes` returns a job's error unchanged.

**Test.** `RemoteReporterTest.tenantSeesNoExceptionInTheEventOfADamagedObject` is expected to fail. It covers the events, and not the job's error.
