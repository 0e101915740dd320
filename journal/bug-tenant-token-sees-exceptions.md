# A tenant's token saw exceptions and repository paths

- **Found by:** an independent tester (a model).
- **Symptom:** After a restore met a missing object, the job's error and the tenant's events held the NameNode's stack trace.
- **Cause:** Only the status hid causes from a tenant.
- **Fix:** A tenant sees the messages of only those types of event and gap that quote no exception. The errors of restores and drills, and the cause of a gap in a refusal, are hidden too.
- **Cost:** A tenant must ask the operator why its restore failed.
- **Test:** `RemoteReporterTest.tenantSeesNoExceptionInTheEventOfADamagedObject` and `TenantViewsTest`. Only the script covers the error of a job, and nothing covers the refusal.
- **The tester's script:** passes.
