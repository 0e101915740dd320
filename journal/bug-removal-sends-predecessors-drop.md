# Removing a recreated namespace sent the drop of its paused predecessor

- **Found by** a developer (a model), by reading, and reproduced in a test.
- **Symptom.** A paused namespace was dropped and created again. `tenant remove` for the new one sent the old one's log and drop, which deletes that standby.
- **Cause.** Tenants of one name share a queue, and a removal replaced its pause.
- **Fix.** While a predecessor's log is queued, a removal suspends the pause, as [an exclusion does](bug-excluded-drop-ends-pause.md). Only `tenant resume` sends that log. Removing a name without a new namespace concerns the dropped tenant itself, and still sends its drop.
- **Cost.** The predecessor's log counts against the cap until the name is resumed.
- **Test.** `PredecessorLogTest.removalOfTheSuccessorKeepsAPausedDropUnsentUntilAResumption`.
