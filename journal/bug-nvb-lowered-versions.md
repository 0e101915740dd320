# Lowering VERSIONS under NEW_VERSION_BEHAVIOR left extra rows in copies

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** After the newer of two versions was deleted and `VERSIONS` was lowered to 1, the source had no rows and the copies had 100.
- **Cause.** HBase counts stored, deleted versions against the new limit. Copies do not have them.
- **Fix.** As each region reopens, `RaisedStores` searches that store for a version tombstone, and invalidates the table if it finds one.
- **Cost.** A table full in that case, if a search exceeds 5 s, or beyond the bounds of a raised limit. The search delays the opening.
- **Test.** `StoreFileCases.lowerLimitUnderNewVersionBehaviorInvalidatesOnlyATableWithDeletedVersions`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
