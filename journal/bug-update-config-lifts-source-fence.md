# A configuration update lifted the fence of a promoted tenant's source

- **Found by:** an independent tester (a model).
- **Symptom:** After `Admin.updateConfiguration()`, the source acknowledged a put of a promoted tenant.
- **Cause:** The region's [new hooks](bug-update-config-loses-purge.md) never saw `postOpen`, so they had no recorder to ask for the fence.
- **Fix:** The new coprocessor keeps the running hooks. There is no cost.
- **Test:** `CoprocessorReloadTest.newInstanceKeepsTheRunningObserver`.
