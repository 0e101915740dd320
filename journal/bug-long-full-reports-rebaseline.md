# A full that repaired no gap reported `rebaseline_complete`

- **Found by** an independent tester (a model).
- **Symptom.** A long full ended inside a table's gap, and the event followed although the gap went on.
- **Cause.** The event depended only on the state before the full completed.
- **Fix.** It is omitted if the cut was already restorable and a baseline is still needed.
- **Cost.** None.
- **Test.** `TableGapTest.fullWhoseCutPrecedesTheGapIsNoRebaseline`.
