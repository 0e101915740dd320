# A resumed server promoted a live tenant's standby

- **Found by:** an independent tester (a model).
- **Symptom:** A server that had paused in `reverting` made the standby writable after a later failback.
- **Cause:** Freezing and unfreezing took the current fence's epoch plus one, without a commit.
- **Fix:** The epoch is committed first, conditional on the phase, and the phase ends only in that epoch. The plugin refuses a lower epoch on a promoted fence, and a promoted fence as a takeover.
- **Cost:** One commit per freeze.
- **Test:** `CopyReconcilerTest`, `StaleTableIT.promotedFenceSurvivesAClientsModificationAndEarlierEpochs`.
- **The tester's script:** passes.
