# A master failover released WALs that were held within the cap

- **Found by:** an independent tester (a model).
- **Symptom:** The new master discarded 90 MB of WALs at 291 MB of a 400 MB cap, and both tenants got a gap.
- **Cause:** A new master started without its predecessor's loan, and the agents' offer had ended.
- **Fix:** It takes over the recorded loan, and gives none back before each cleaner has made a pass. No test covers that delay.
- **Cost:** Unused borrowed space returns after the first pass of both cleaners.
- **Test:** `HeldFileBudgetTest`.
- **The tester's script:** passes.
