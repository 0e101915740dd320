# A tenant's token could fill the remote HBase

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** It could start any number of restores, each of which adds a copy to the HBase that all standbys share.
- **Cause:** There was no limit.
- **Fix:** `restore.tenant-limit` bounds the active jobs plus the copies whose tables still exist, for new and resumed jobs. A copy is at most as large as the tenant.
- **Cost:** The 21st copy is refused by default. Operators' restores are not refused.
- **Test:** `RestoreFaultTest.tenantLimitCountsRunningJobsAndExistingCopies`.
- **The tester's script:** there is none.
