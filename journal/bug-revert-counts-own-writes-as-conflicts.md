# A revert took an earlier revert's writes for a client's

- **Found by:** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom:** A repeated revert counted up to 8 conflicts in 1,200 columns that had no later put. A wider one left up to 68 of them with a value from its range, as conflicts.
- **Cause:** Only a revert's tombstones had a tag, and they still counted as later deletes of the versions that they had moved.
- **Fix:** Each write of a revert has a tombstone whose tag names the job's range. `LaterChanges` removes those writes, and the ranges that they undid, from a column's later log. The next attempt of a job therefore also deletes a put that followed a client's delete.
- **Cost:** 35 bytes for each tombstone. A row that only gets puts also gets one version tombstone that masks nothing, so its write is exclusive in its region and logs a column reset.
- **Test:** `RevertModelIT`, which failed without the fix, and `RevertRunnerTest.rangeCanBeRevertedInParts*` and `nextAttemptDeletes*`.
