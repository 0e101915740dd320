# Other tenants' restores hid a tenant's jobs

- **Found by:** an independent tester (a model).
- **Symptom:** After 200 restores of others, a tenant had "No restores".
- **Cause:** The listing took the newest 200 jobs, and then filtered them.
- **Fix:** It filters first: by the token, or by the `tenant` parameter.
- **Cost:** A server's first filtered listing reads every job's record, and keeps them in memory.
- **Test:** `JobDirectoryTest.jobsOfOthersDoNotUseUpAFilteredListing`.
- **The tester's script:** none.
