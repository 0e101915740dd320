# After VERSIONS was raised, copies lacked a version that a cell's TTL uncovers

- **Found by:** an independent tester (a model).
- **Symptom:** A column had three versions in three files, the newest with its own TTL. `VERSIONS` went from 1 to 2. After the expiry the source had two versions, and a restore and the standby had one.
- **Cause:** The raise logged the cells that became visible, but not those that became [outliving](bug-restore-uncovers-dropped-version.md).
- **Fix:** `CellResolver.selectUncovered` returns both.
- **Cost:** A raise sends the family's outliving versions over the link.
- **Test:** `DroppedVersionsTest.raisedLimitLogsTheVersionsThatBecomeOutliving`, which fails without the fix.
