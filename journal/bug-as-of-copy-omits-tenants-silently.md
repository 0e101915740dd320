# `repository copy --as-of` succeeded without the tenants whose versions had expired

- **Found by** an independent tester (a model), with a mock of S3's lifecycle rule.
- **Symptom.** Exit code 0 and an empty list of tenants.
- **Cause.** An empty catalog directory meant "no tenant". Trimmed commits expire, so that is also what too old a time looks like.
- **Fix.** Each tenant that had a key at that time, and no tombstone, must have a catalog; otherwise it is `failed`. A bucket with suspended versioning is refused. The manual no longer claims that a lock period covers old keys and shared bases.
- **Rejected.** Comparing the time with the lifecycle rule. It needs another permission, and misses a time before versioning began.
- **Not covered.** A tenant whose key was created and deleted while versioning was off leaves no trace.
- **Test.** `RepositoryCopierTest.pastStateWhoseCatalogHasExpiredNamesItsTenant`. The refusal of suspended versioning has none.
