# A revert kept a put that changed only a cell's ACL

- **Found by:** an independent tester (a model).
- **Symptom:** The job completed without a conflict, and the wrong user could still read all 100 cells.
- **Cause:** The planner compared versions by value and expiry time.
- **Fix:** `VersionContent` also has the tags, except TTLs and those that HBase adds to a MOB value.
- **Cost:** None.
- **Test:** `ColumnPlannerTest.putThatChangedOnlyAClientsTagIsReverted`.
- **The tester's script:** passes.
