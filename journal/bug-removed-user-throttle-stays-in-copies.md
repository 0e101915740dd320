# A throttle that `unthrottleUser(user)` removed stayed in copies

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** Restores and a promoted copy had a user's throttle on a table, although the source had none.
- **Cause:** The removal of a user's global quota deletes that user's quotas on all tables and namespaces. The plugin had no hook for it.
- **Fix:** After such a removal, the master defines every namespace again, so capture reads their quotas.
- **Cost:** The removal waits for one journal record per namespace.
- **Test:** `SourceReplacerIT.removalOfAllQuotasOfAUserRedefinesTheNamespace`.
