# A full repository refuses restores and promotions

**Open.** Found by an independent tester (a model). With the repository's space quota exhausted, both requests got 503.

**Cause.** Probably that the audit entry, the job and its pin must be written to the repository, which reserves no space for them.

**Test.** None yet: it needs an HDFS space quota.
