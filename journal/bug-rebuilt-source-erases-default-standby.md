# A rebuilt, empty source erased the standby of `default`

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The promotion reported 3 s of data loss for a copy without its table.
- **Cause.** HBase creates `default` itself. It got a new id, whose empty baseline replaced the copy of an id that was never dropped.
- **Fix.** A new id without a table does not replace such a copy, and a promotion by name takes that copy. **Still open:** a table that is created in the rebuilt namespace before the promotion lets the new id replace the copy, unless it is on hold. The earlier id's backups stay.
- **Cost.** The empty namespace has no sync point meanwhile.
- **Test.** `StandbyProtectionTest.emptyNamespaceOfARebuiltSourceLeavesTheCopyToBePromoted`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
