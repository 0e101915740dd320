# A revert deleted an old version that its range had only uncovered

- **Found by:** a developer (a model), with seed 17 of the model test on a cluster.
- **Symptom:** A version delete in the range showed an excess version again. The column was a conflict, so the deleted version did not return, but the revert deleted the uncovered one too.
- **Cause:** The versions that a column reset repeats counted as the range's puts.
- **Fix:** Below a later write, a revert deletes only the versions that the range wrote.
- **Cost:** None.
- **Test:** `ColumnPlannerTest.conflictKeepsAnOldVersionThatTheRangeOnlyUncovered`, and `RevertModelIT` with `-Drevert.seed=17`, which failed without the fix.
