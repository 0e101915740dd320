# A gap after an older spool could be reported as a loss of the repository

- **Found by:** a developer (a model), in 11 of 5,000 seeds of the store-swap simulation on d7d69324. The first is seed 109.
- **Symptom:** A namespace is dropped and created again, and an older copy replaces the spool. The new tenant's log started with a gap whose cause was `repository_loss`, although the repository was intact.
- **Cause:** The older spool releases the new tenant's first log as its predecessor's. `ReceivedLog` then saw released log and an empty catalog, as it does after the repository was emptied.
- **Fix:** A queue that registers a recorded id after that id's start begins with the gap `Gap.LOST_ID`. A shipment that starts with this gap proves that the spool went back, so the missing log before it gets the same cause.
- **Cost:** None; the older spool already gave every tenant a gap. If an eviction replaces that gap before it is shipped, the cause is still `repository_loss`.
- **Test:** `SpoolSwapScenarioTest.unshippedFirstLogOfARecreatedNamespaceIsALossOfCapture`, whose two cases fail without the fix. `BoundedRetention` no longer excuses the cause. It was not run on a cluster.
