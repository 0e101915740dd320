# One tenant's missing catalog page stopped a server's reports

- **Found by** seed 91 of `SimulationTest.promisesHoldWhenCopiesReplaceTheStores`, after the group log's copies had moved its random draws.
- **Symptom.** An unchecked exception ended the publication of all tenants' reports for that pass.
- **Cause.** A report pins nothing, so a rollback can remove a page of the state that it holds. The loop skipped a tenant only for an `IOException`.
- **Fix.** The report throws that cause. It costs nothing.
- **Test.** That seed, which failed without the fix.
