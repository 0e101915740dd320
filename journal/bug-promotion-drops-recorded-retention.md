# A promotion dropped the recorded retention

- **Found by:** an independent tester (a model).
- **Symptom:** `tenants.NAME.retention: 90d` left the configuration, and an event said that it stayed in force. After a promotion, the copy's fulls expired under the shorter `policy.retention`.
- **Cause:** `Branches.createBranch` copied the origin's hold, but not its `Conditions.retentionTexts`. The id of a rebuilt source lacked them too.
- **Fix:** A branch inherits its origin's recorded keys, and a rebuilt source inherits the branch's during the failback.
- **Cost:** None.
- **Test:** `LineageTest.fullsOfAPromotedCopyStayForTheRecordedRetention` and `rebuiltSourceInheritsTheRecordedRetention`. Both failed with the fix disabled.
