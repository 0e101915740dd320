# An exception in a tenant's `postDelete` leaked the plugin's lock

Found by an independent tester (a model).

**Symptom.** Later writes to the region waited 30 s and failed with `RegionTooBusyException`.

**Cause.** Only `postBatchMutateIndispensably` released the lock, and HBase skips that hook if a `postPut`,
`postDelete`, `postIncrement` or `postAppend` throws.

**Fix.** A batch that succeeds releases the lock in `postBatchMutate`, before those hooks. That is just before the batch
becomes visible, so a batch that reads under the exclusive lock first waits for the region's read point. A batch that a
coprocessor nests in another upgrades the thread's holds, where it waited for itself.

At the remote site, the same skipped hook left a promoted copy's write or bulk load in flight for good, which blocked its
failback or its fulls. A write whose call was answered no longer counts (`RunningWrite`).

**Cost.** A batch with a version delete uses one more sequence id.

**Test.** `TenantIsolationIT.tenantsCoprocessorCannotKeepThePluginsLock` and `failedHookLeavesNoWriteInFlightAtAPromotedCopy`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
