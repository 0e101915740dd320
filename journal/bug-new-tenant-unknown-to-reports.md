# `status` and `events` denied a tenant that the repository had

- **Found by:** CI, once, in `RestoreJobIT.drillFailsWhenTheRestoredTableDiffersFromTheChain`.
- **Symptom:** After a drill had finished, `events --tenant drilled` exited with 1: "found no report on tenant drilled".
- **Cause:** A server keeps its list of tenants for 15 s unless it is notified, and a notification may be lost. The test creates its tenants without one. Restores list again on a miss, but reports did not.
- **Fix:** A report or an event list for a named tenant lists the repository again if the cached list lacks that name.
- **Cost:** One listing for each request that names an unknown tenant.
- **Test:** `RemoteReporterTest.namedTenantIsFoundAlthoughTheNotificationOfItsCreationWasLost`. The cluster test is unchanged.
