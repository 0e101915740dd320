# A drop or an exclusion ended a pause

- **Found by** a developer (a model), by reading.
- **Symptom.** Dropping a paused tenant's namespace sent its log and deleted its standby. A paused tenant that was excluded and included again was active.
- **Cause.** The drop reset the queue's mode for the next tenant, and the exclusion overwrote the recorded mode.
- **Fix.** A drop keeps the mode, and an exclusion keeps a recorded pause. [A new namespace](bug-new-namespace-ends-pause.md) keeps it too.
- **Cost.** A paused tenant must be resumed before its drop is reported or it is erased.
- **Test.** `SpoolSwapScenarioTest.pauseOutlastsADropOrAnExclusion`. The drop was also run on a cluster.
