# A running revert brought back deleted rows

- **Found by:** an independent tester (a model).
- **Symptom:** 500 rows that a client deleted during the job returned after a major compaction.
- **Cause:** The later log was up to 20 s old, and a batch could wait for the link between its read and its write.
- **Fix:** A batch waits for the link first, then for current log, and is planned again. Waiting alone leaves a window as long as the log's delay, so the job also waits for the log of its own writes, and deletes the puts that followed an unplanned delete. Such a put can be visible until then, or until the next attempt if this one fails in between.
- **Cost:** One round trip of the log for each batch of 1,000 rows, one or two seconds, and one more commit.
- **Test:** `LaterChangeCases.checkChangesDuringTheJob`, `ColumnPlannerTest.putThatArrivedAfterAnUnplannedDeleteIsDeletedAgain`.
- **The tester's script:** passes.
