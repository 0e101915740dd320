# A held tenant kept its sync point without a standby

- **Found by:** an independent tester (a model).
- **Symptom:** After the remote HBase was lost, the sync point of a held tenant even advanced.
- **Cause:** A hold skipped the verification of the copy.
- **Fix:** A held copy is verified like any other, and is reloaded after the release.
- **Cost:** None.
- **Test:** `StaleTableIT.lostCopyOnHoldHasNoSyncPoint`.
- **The tester's script:** passes.
