# An older spool was reported as a loss of the repository

- **Found by:** the simulation.
- **Symptom:** After an older copy replaced the spool, a recreated tenant had a correct gap with the cause `repository_loss`.
- **Cause:** The queue released a part of the tenant's range under its predecessor's id. The server took every released range that it lacked for its own loss.
- **Fix:** Such a range directly before a shipped `capture_loss` has that cause, and its message names both stores.
- **Cost:** A rollback of the repository directly before a loss of capture is a `capture_loss` for that tenant.
- **Test:** `SimulationTest.promisesHoldWhenCopiesReplaceTheStores`, whose seed 21 failed.
- **The tester's script:** none.
