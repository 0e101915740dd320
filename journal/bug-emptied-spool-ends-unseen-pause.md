# A pause was lost if the spool was emptied right after it

- **Found by** a developer (a model), from one failure of `CaptureCompletenessIT` on a loaded machine.
- **Symptom.** The paused tenant was registered again as active, and took a new baseline.
- **Cause.** The sequencer read the mode's record outside the spool only when the queue's mode differed from the one that it had last checked. The queue went from active to paused and back to active between two of its visits.
- **Fix.** It also reads the record after the queue has had no id.
- **Open.** An older copy of the spool that replaces it just as quickly. Watching for a queue that goes back did not help; probably the agent had committed nothing since the copy.
- **Tests.** `SpoolSwapScenarioTest.pauseThatNoAgentSaw*`; the one for an older spool is expected to fail.
