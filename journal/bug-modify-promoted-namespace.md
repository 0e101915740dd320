# `modifyNamespace` removed a promoted copy's fence

- **Found by:** an independent tester (a model).
- **Symptom:** The failback stayed in `freezing`, and the copy got no further full.
- **Cause:** A client's descriptor replaces every property, and no phase could end without the fence.
- **Fix:** The plugin keeps the fence in a client's descriptor. A recreated namespace with tables gets a new one, after a reported loss.
- **Cost:** None.
- **Test:** `StaleTableIT.promotedFenceSurvivesAClientsModificationAndEarlierEpochs`, `CopyReconcilerTest`.
- **The tester's script:** passes.
