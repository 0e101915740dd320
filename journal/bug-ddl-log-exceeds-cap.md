# A tenant's DDL counted against no cap

- **Found by:** an independent tester (a model).
- **Symptom:** With the link down, 60 schema changes with a 2 MB attribute grew the spool to twice `log.cap`, without a `cap_breach`.
- **Cause:** Operations are stored in the queue's commit log, and only parts were counted. A large checkpoint also stayed after its operations had left the queue.
- **Fix:** An operation counts three times its uncompressed size, for a commit and two checkpoints, and is reserved before its commit. A queue's log gets a new checkpoint when it is much larger than its state. Over 128 MiB of unshipped operations of one tenant are a breach, because a checkpoint holds at most 256 MiB.
- **Cost:** That breach can occur below `log.cap`. Operations that are not yet sealed have [their own limit](bug-unsealed-ddl-exceeds-cap.md).
- **Test:** `CappedSpoolTest.schemaChangesCountAgainstTheCap`, which failed before, and the three tests after it.
- **The tester's script:** passes (one run).
