# A rebuilt source erased the standby of `default`

- **Found by:** an independent tester (a model).
- **Symptom:** The promotion reported 3 s of data loss for a copy without its table.
- **Cause:** HBase creates `default` itself. It got a new id, whose baseline replaced the copy of an id that was never dropped.
- **Fix:** A new id replaces such a copy only after a failback or a `release`. A promotion by name takes that copy while the new id has no table, and is refused as ambiguous afterwards.
- **Cost:** The new id has no standby meanwhile. That also applies to a recreated namespace whose drop was not logged.
- **Test:** `StandbyProtectionTest.emptyNamespaceOfARebuiltSourceLeavesTheCopyToBePromoted` and `tableOfARebuiltSourceReplacesTheCopyOnlyAfterARelease`. Both failed without the fix.
- **The tester's script:** passes.
