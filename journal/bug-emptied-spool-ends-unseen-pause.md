# A pause was lost if the spool was emptied right after it

- **Found by** a developer (a model), from one failure of `CaptureCompletenessIT` on a loaded machine.
- **Symptom.** The paused tenant was registered again as active, and took a new baseline.
- **Cause.** The sequencer read the mode's record outside the spool only when the queue's mode differed from the one that it had last checked. The queue went from active to paused and back to active between two of its visits.
- **Fix.** It also reads the record after the queue has had no id.
- **Second case.** An older copy of the spool that replaced it just as quickly. Watching for a queue that goes back did not help; probably the agent had committed nothing since the copy. The queue is the wrong witness, so the sequencer now watches the records: one listing gives the modification time of each, and a changed one is read again.
- **Cost.** One NameNode listing per agent every 2 s, with an entry for each tenant whose mode ever changed. Until that listing, the older spool's mode holds.
- **Tests.** `SpoolSwapScenarioTest.pauseThatNoAgentSaw*`, `CaptureCompletenessIT.modeThatOnlyItsRecordHasReachesTheQueue`.
