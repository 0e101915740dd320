# Reverts of two adjacent ranges left a repeated delete

- **Found by:** an independent tester (a model), in 3 of 3 runs.
- **Symptom:** Both ranges delete one row. After a revert of the second and then of the first, the row stayed deleted, with no conflict. Likewise, the revert of the first range skipped a family that the second had dropped, although that drop was reverted.
- **Cause:** `LaterChanges.analyzeLog` learned that a range was undone only from a tagged write to the column, and the first revert had nothing to write there.
- **Fix:** An attempt reads the jobs of the table's reverts of later ranges. Each counts as a write to every column of the rows that it has finished, at its end time, so it can be undone too. In the opposite order, the second revert still restores the values of its `--from`, as documented.
- **Cost:** Each attempt lists the revert jobs and reads those of later ranges.
- **Test:** `RevertRunnerTest.revertsOfAdjacentRangesUndoARepeatedDelete`, `deleteStaysIfItsRevert*` and `laterDropOfAFamily*`.
