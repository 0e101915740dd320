# One tenant whose capture stalled stopped every other full

- **Found by:** an independent tester (a model).
- **Symptom:** Other tenants' fulls and re-baselines stayed queued without limit.
- **Cause:** A full that waited for its capture counted against the admission limit.
- **Fix:** After 20 s of such waiting, the agent lists the tenant as blocked. **Still open:** the tester also saw `status` call an unaffected tenant on the same RegionServer `stalled`.
- **Cost:** While all capture is behind, more fulls are admitted.
- **Test:** `FullSimulationTest.baselineThatWaitsForItsCaptureDelaysNoOtherFull`.
- **The tester's script:** passes.
