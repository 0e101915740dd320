# A standby's column briefly lacks a version under `NEW_VERSION_BEHAVIOR` (open)

- **Found by:** a developer (a model), on a cluster; it was a documented limit.
- **Symptom:** With `VERSIONS=3`, 500 rows had versions 1 to 3. A client deleted version 3 and overwrote version 2. Scans of the standby saw rows with only version 2, which the source never had.
- **Cause:** The applier sends both changes in one mutation, so HBase counts the deleted and the overwritten put against version 1. A second mutation writes that version again.
- **Fix:** None. Sending the rewrite in the first mutation was tried on HBase, and left version 1 hidden: it needs a later sequence id than the tombstone. Applying such a row's WAL entries one at a time is untried.
- **Test:** `OrderedWritesRegionTest`, which is expected to fail.
