# Two jobs of the same revert brought back deleted rows

- **Found by** an independent tester (a model), on a running cluster with three jobs and continuous major compactions.
- **Symptom.** Six of 4,212 rows that clients had deleted existed again.
- **Cause.** A job deletes its put again if a client's delete preceded it. It took the first put with that timestamp for its own, although another job had written that one before the delete.
- **Fix.** The job finds its own last put by the tag of its WAL entry.
- **Cost.** None.
- **Test.** `ColumnPlannerTest.putThatFollowedAnotherJobsPutAndADeleteIsDeletedAgain`.
