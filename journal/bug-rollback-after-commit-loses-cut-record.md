# A rollback just after a full's commit left its cut unrecorded

- **Found by** a developer (a model), with seed 628 of 2,000 in the store-swap simulation. It was not reproduced on a cluster.
- **Symptom.** `NullPointerException: backup ... has no cut`. Without the record, the full could complete again with another cut.
- **Cause.** A commit can read the catalog again before it returns. After a rollback between the two, the full was running in the returned state.
- **Fix.** The record then takes the cut that was committed. There is no cost.
- **Test.** `RepeatedFullTest.cutIsRecordedIfTheCommitReturnsTheStateOfTheCopy`. The seed passes with the fix.
