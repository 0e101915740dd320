# An earlier tenant's page restored the newer tenant

- **Found by:** an independent tester (a model).
- **Symptom:** The page of `NAME@OLD_ID` started a restore of the newest tenant of that name, and listed its jobs and events.
- **Cause:** The form posted the name, a job has only the name, and the spool keeps events by name.
- **Fix:** The form posts the id that selected the page, and the server selects the jobs by id. The source omits the events since the current tenant's creation from an earlier id's list. Those of a tenant in between remain.
- **Cost:** None.
- **Test:** `DashboardPageIT.pageOfAnIdListsTheJobsOfThatId` and `SourceReporterTest`. `DashboardPageIT.restoreNamesTheTenantAsThePageDoes` checks the posted id.
- **The tester's script:** none.
