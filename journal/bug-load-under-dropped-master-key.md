# A bulk load under a dropped table's own master key could never be read

- **Found by:** an independent tester (a model), by reading. The test reproduced it with real HFiles; there is no script for a cluster.
- **Symptom:** Opening the file fails with an error that sealing retries without end, which stalls the tenant.
- **Cause:** Agents take the name of a table's master key from its current descriptor, which a drop removes and an alter can change.
- **Fix:** A logged file whose key cannot be unwrapped invalidates its table if its family no longer exists, or if the configured master key loads and does not fit. A key of an existing family that the agent cannot load is still retried.
- **Cost:** The table has a reported gap from the load on. So has a table whose agent holds a wrong key under the right name, and a dropped table whose agent lacks the site's key. An exact copy would need the plugin to record the key's name with each load, which was not built.
- **Test:** `BulkLoadFilesTest.fileUnderTheMasterKeyOfADroppedTableIsReportedAsUnreadable` and the test after it, which both failed before.
