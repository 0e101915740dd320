# Reverts of two adjacent ranges leave a repeated delete (open)

- **Found by:** an independent tester (a model), in 3 of 3 runs.
- **Symptom:** Both ranges delete one row. After a revert of the second and then of the first, the row stays deleted, with no conflict. One revert of both ranges restores it.
- **Cause:** `LaterChanges.analyzeLog` learns that a range was undone only from a tagged write to the column, and the first revert had nothing to write there.
- **Fix:** Not attempted. The planner could take the ranges of the table's completed reverts from their jobs.
- **Test:** `RevertRunnerTest.revertsOfAdjacentRangesUndoARepeatedDelete`, which is expected to fail.
