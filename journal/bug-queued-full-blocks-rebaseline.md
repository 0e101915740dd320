# A queued full kept a small tenant from its re-baseline

- **Found by:** an independent tester (a model).
- **Symptom:** The tenant had no new recovery point during another tenant's whole baseline.
- **Cause:** A full's rank followed from the reason for which it was started.
- **Fix:** A full ranks as a baseline whenever its tenant has no live chain, or an invalid table. It keeps its class on the link, and still reads every file. A first form changed those too, which failed `FullTransferTest` (no bytes of class `FULL`) and `RebuiltTableTest` (its simulated files keep their ids when sequence ids change, so they were reused).
- **Cost:** The chains of each queued full are computed once per poll.
- **Test:** `FullSimulationTest.queuedFullBecomesABaselineWhenItsTenantGetsAGap`.
- **The tester's script:** passed with the first form.
