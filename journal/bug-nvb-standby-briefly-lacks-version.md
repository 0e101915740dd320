# A standby's column briefly lacked a version under `NEW_VERSION_BEHAVIOR`

- **Found by:** a developer (a model), on a cluster; it was a documented limit.
- **Symptom:** With `VERSIONS=3`, 500 rows had versions 1 to 3. A client deleted version 3 and overwrote version 2. Scans of the standby saw rows with only version 2, which the source never had.
- **Cause:** The applier sends both changes in one mutation, so HBase counted the deleted and the overwritten put against version 1. A second mutation wrote that version again. A delete from the empty qualifier, and a history under `KEEP_DELETED_CELLS`, also hid versions between two mutations.
- **First attempt:** Sending the rewrite in the first mutation left version 1 hidden: it needs a later sequence id than the tombstone.
- **Fix:** The applier marks its tombstones, and lists in each the versions that it must not mask. The remote plugin's `AppliedTombstoneTracker` applies them without counting versions, so the first mutation gives the row its result. The rewrite stays, for snapshots and earlier plugins. A repair always rewrites, because no read shows that an attempt ended before its rewrite.
- **Cost:** Each scanner of such a family at the remote site reads five private fields of HBase's tracker. A repair writes its columns once more.
- **Test:** `OrderedWritesRegionTest`. Its random steps compare the row after every mutation, and at the end without the plugin. Its scans failed without the tracker. On a cluster, none of 205 scans of the symptom's rows lacked version 1.
