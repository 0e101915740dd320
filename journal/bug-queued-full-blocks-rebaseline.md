# A queued full kept a small tenant from its re-baseline

- **Found by:** an independent tester (a model).
- **Symptom:** The tenant had no new recovery point during another tenant's whole baseline.
- **Cause:** A full's rank followed from the reason for which it was started.
- **Fix:** A full ranks as a baseline whenever its tenant has no live chain, or an invalid table.
- **Cost:** The chains of each queued full are computed once per poll.
- **Test:** `FullSimulationTest.queuedFullBecomesABaselineWhenItsTenantGetsAGap`.
- **The tester's script:** passes.
