# An outage during a restore to the source blocks other restores

**Open.** Found by an independent tester (a model). The source stopped answering during a restore to it. A restore to the remote site then made no progress for 265 s, although the first was cancelled.

**Cause.** `RestoreService.start` gives the jobs of both sites the same pools, and a cancellation interrupts no range.

**Test.** None yet: it needs two sites.
