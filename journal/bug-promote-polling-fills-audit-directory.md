# A waiting promotion filled the day's audit directory

- **Found by:** an independent tester (a model).
- **Symptom:** With HDFS's limit lowered to 2,000 directory entries, a waiting `standby promote --all` reached it, and every later POST failed.
- **Cause:** `StandbyCommand.Promote` polled with audited POSTs, and `AuditLog` stored two files per request in one directory per day.
- **Fix:** The command polls with dry runs, and repeats the request at every hundredth poll. A directory holds ten minutes, which allows about 870 requests a second at HDFS's default limit.
- **Cost:** Listing the audit log reads up to 145 directories for each day.
- **Test:** `PromotionPollingTest` and `AuditLogTest`.
- **The tester's script:** passes.
