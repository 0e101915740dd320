# A revert overwrote a later write after another was repeated and undone

- **Found by:** an independent tester (a model). No release had it: it came with the fix of [adjacent ranges](bug-revert-of-earlier-range-misses-repeated-change.md).
- **Symptom:** A range was reverted twice, and the first job was undone. The revert of an earlier range then replaced the live value.
- **Cause:** The repetition, which wrote nothing, still counted as a revert of that range.
- **Fix:** A job without a write to a column counts only for the times that were not already reverted there.
- **Cost:** None.
- **Test:** `RevertRunnerTest.laterPutStaysAfterItsRevertWasRepeatedAndUndone`.
- **The tester's script:** passes.
