# A promotion drops the recorded retention (open)

- **Found by:** an independent tester (a model).
- **Symptom:** `tenants.NAME.retention: 90d` left the configuration, and an event said that it stayed in force. After a promotion, the copy's fulls expired under the shorter `policy.retention`.
- **Cause:** `Branches.createBranch` copies the origin's hold, but not its `Conditions.retentionTexts`.
- **Fix:** Not made. Its [test](unmerged-fixes.md) is not merged.
