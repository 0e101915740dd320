# The repeated drop of an erased tenant left its successor without a gap

- **Found by** a developer (a model), by reading. The test reproduces it on a repository; there is no tester's script.
- **Symptom.** An older spool ended an erased tenant a second time, inside the log of the namespace's next tenant. That log continued without a gap.
- **Cause.** The server confirmed every shipment of an erased id before it looked for a drop.
- **Fix.** A drop of an erased id is a `capture_loss` gap of each successor whose id precedes it.
- **Cost.** None.
- **Test.** `SourceRollbackTest.repeatedDropOfAnErasedTenantEndsTheChainOfItsSuccessor`. It failed without the fix.
