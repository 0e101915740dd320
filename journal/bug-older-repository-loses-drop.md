# An older repository loses a namespace's drop (open)

- **Found by:** an independent tester (a model), in 2 of 2 runs.
- **Symptom:** The repository returned to a copy from before a tenant's drop. The tenant stayed `stalled`, without `repository_loss`, and `tenant erase` was refused.
- **Cause:** Inferred: `ReceivedLog.appendLostRange` detects the loss only from a later shipment, and the source sends none for an id that has ended.
- **Fix:** Not attempted. The source could repeat the drops of ended ids when it connects.
- **Test:** `SpoolSwapScenarioTest.dropThatAnOlderRepositoryLacksEndsTheTenant`, which is expected to fail.
