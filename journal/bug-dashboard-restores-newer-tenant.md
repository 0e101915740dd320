# An earlier tenant's page restored the newer tenant

- **Found by:** an independent tester (a model).
- **Symptom:** The page of `NAME@OLD_ID` started a restore of the newest tenant of that name, and listed its jobs.
- **Cause:** The form posted the name.
- **Fix:** It posts the id. **Still open:** the page's jobs and events are selected by name. Comparing a job's `tenant` with the id listed no job, and failed `DashboardIT`.
- **Cost:** None.
- **Test:** `DashboardIT.restoreIsStartedAndFollowedByKeyboard`, which was not run without the fix.
- **The tester's script:** not run again.
