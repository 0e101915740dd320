# A drop or an exclusion ended a pause

- **Found by** a developer (a model), by reading.
- **Symptom.** Dropping a paused tenant's namespace sent its log and deleted its standby. A paused tenant that was excluded and included again was active.
- **Cause.** The drop reset the queue's mode for the next tenant, and the exclusion overwrote the recorded mode.
- **Fix.** The next tenant's registration resets the mode, and an exclusion keeps a recorded pause. Tenants of one name share a queue, so a new namespace still sends its predecessor's log.
- **Cost.** A paused tenant must be resumed before its drop is reported or it is erased.
- **Test.** `SpoolSwapScenarioTest.pauseOutlastsADropOrAnExclusion`. The drop was also run on a cluster.
