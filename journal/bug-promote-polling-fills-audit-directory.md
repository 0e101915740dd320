# A waiting promotion fills the day's audit directory

**Open.** Found by an independent tester (a model). With HDFS's limit lowered to 2,000 directory entries, a waiting `standby promote --all` reached it, and every later POST failed.

**Cause.** `StandbyCommand.Promote` polls with audited POSTs, and `AuditLog` stores two files per request in one directory per day.

**Test.** None yet: it needs HDFS's limit and a waiting promotion.
