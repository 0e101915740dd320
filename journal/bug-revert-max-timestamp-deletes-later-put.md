# A revert of a load at `Long.MAX_VALUE` deleted a later put

- **Found by:** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom:** The loaded cells stayed, without a conflict. Where a client had written since, the revert deleted that acknowledged put. A truncated cell with that timestamp returned at the current time, so the next put hid it.
- **Cause:** HBase replaces that timestamp in a client's put or delete. In a version delete it means the newest version that a read of the column returns, which omits the loaded one.
- **Fix:** No client can delete such a cell, so its column is left unchanged and counts as `unwritable`. A truncated one returns at `Long.MAX_VALUE - 1`.
- **Cost:** None. The loaded cells still stay.
- **Test:** `RevertModelIT.loadedCellWithTheGreatestTimestamp*` and `truncatedCellWithTheGreatestTimestamp*`. Both failed without the fix.
