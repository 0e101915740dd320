# A promoted copy's snapshots counted against its space quota

- **Found by:** an independent tester (a model), by reading the code.
- **Symptom:** HBase charged the snapshots of a promoted copy's fulls to the tenant, [as it did at the source](bug-full-snapshot-exceeds-space-quota.md).
- **Cause:** Only the source's master plugin hid them from the quota chore.
- **Fix:** The remote master's plugin hides them too.
- **Cost:** The master logs a warning for each hidden snapshot in each pass of that chore.
- **Test:** `ThrottledCopyIT.snapshotOfAPromotedCopyCountsAgainstNoSpaceQuota`.
