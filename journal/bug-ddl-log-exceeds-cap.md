# A tenant's DDL counts against no cap

**Open.** Found by an independent tester (a model). With the link down, 60 schema changes with a 2 MB attribute grew the spool to twice `log.cap`, without a `cap_breach`.

**Cause.** Operations are stored in the queue's commits. `SpoolState.getRetainedBytes` sums only parts, and `TenantQueue.append` reserves nothing.

**Test.** `CappedSpoolTest.schemaChangesCountAgainstTheCap` is expected to fail.
