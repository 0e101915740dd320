# A drop during an exclusion ended a pause

- **Found by** an independent tester (a model).
- **Symptom.** The drop of a paused and then excluded namespace was sent, and deleted its standby. Including a paused tenant again also logged a resumption and a pause that no operator requested.
- **Cause.** A queue had one mode. The exclusion replaced the pause, and the recorded pause was restored only for a namespace that exists.
- **Fix.** The queue records that an exclusion has suspended a pause. A drop or the end of the exclusion restores the pause in the same commit.
- **Cost.** An optional field in the queue's state.
- **Test.** `SpoolSwapScenarioTest.pauseOutlastsADropDuringAnExclusion`.
