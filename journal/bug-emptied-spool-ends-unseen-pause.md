# A pause was lost if the spool was emptied right after it

- **Found by** a developer (a model), from one failure of `CaptureCompletenessIT` on a loaded machine.
- **Symptom.** The paused tenant was registered again as active, and took a new baseline.
- **Cause.** The sequencer read the mode's record outside the spool only when the queue's mode differed from the one that it had last checked. The queue went from active to paused and back to active between two of its visits.
- **Fix.** It also reads the record after the queue has had no id, or its log has gone back.
- **Not covered.** A copy of the spool, a pause and the return to that copy, with no seal between them.
- **Test.** `SpoolSwapScenarioTest.pauseThatNoAgentSawOutlastsTheSpool`.
