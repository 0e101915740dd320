# A repeated revert of a drop recreated a family that was dropped later

- **Found by:** an independent tester (a model).
- **Symptom:** The family and its cells returned to the live table.
- **Cause:** `RevertRange.analyzeLog` ignored the table's creation by the first revert, so it knew no family that a later alter could drop.
- **Fix:** It follows creations after the range too.
- **Cost:** None.
- **Test:** `RevertRunnerTest.repeatedRevertOfADropDoesNotRefillAFamilyThatWasDroppedLater`.
- **The tester's script:** passes.
