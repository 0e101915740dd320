# After a cell's own TTL, copies can differ in an overwritten version (open)

- **Found by:** a developer (a model), while fixing [the case of distinct timestamps](bug-restore-uncovers-dropped-version.md).
- **Symptom:** A put with its own TTL overwrites one with the same timestamp, and the region flushes. After the expiry the region's column is empty, and the resolved log has the first put. By reading, the same follows an increment or append with a shorter TTL under `VERSIONS=1`, and an excess version under `NEW_VERSION_BEHAVIOR`.
- **Cause:** HBase drops those versions in its matcher or in the MemStore, before the plugin's scanner sees them.
- **Fix:** None. The fix for distinct timestamps was the attempt, and does not extend to these. For equal keys, a standby would have to keep two puts with one key, which its own flush cannot, and the runs of a full have distinct keys. For the other two, a hook in HBase's tracker and a read before each increment are untried.
- **Test:** `DroppedVersionsTest.logOmitsAPutThatAnExpiringOneWithItsTimestampOverwrote`, which is expected to fail.
