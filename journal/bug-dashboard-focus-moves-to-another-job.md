# A focused button moved to another job

- **Found by:** an independent tester (a model).
- **Symptom:** After a row was added, Enter cancelled another person's restore.
- **Cause:** `patchChildren` reused nodes by their index.
- **Fix:** Rows and buttons have keys, and a node is reused only for its key.
- **Cost:** None.
- **Test:** `DashboardPageIT.focusStaysOnTheButtonOfItsJob`.
- **The tester's script:** none.
