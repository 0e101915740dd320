# An earlier tenant's page restored the newer tenant

- **Found by:** an independent tester (a model).
- **Symptom:** The page of `NAME@OLD_ID` started a restore of the newest tenant of that name, and listed its jobs.
- **Cause:** The form posted the name.
- **Fix:** It posts the id, and lists the jobs of that id. The page's events are still selected by name.
- **Cost:** None.
- **Test:** `DashboardIT.restoreIsStartedAndFollowedByKeyboard`, which was not run without the fix.
- **The tester's script:** not run again.
