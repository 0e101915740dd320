# An older repository lost a namespace's drop

- **Found by** an independent tester (a model), in 2 of 2 runs.
- **Symptom.** The repository returned to a copy from before a tenant's drop. The tenant stayed `stalled`, without `repository_loss`, and `tenant erase` was refused.
- **Cause.** Only a later shipment revealed the loss, and the source sent none for an id that had ended.
- **Fix.** With each heartbeat an agent repeats one confirmed drop, each at most every 30 s. A server that has the tenant without its drop appends a gap and the drop.
- **Cost.** One small request per heartbeat at most.
- **Test.** `SpoolSwapScenarioTest.dropThatAnOlderRepositoryLacksEndsTheTenant`, which failed before, and `SourceRollbackTest`. On a cluster the tenant got `repository_loss` and was erased.
