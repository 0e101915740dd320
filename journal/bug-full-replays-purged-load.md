# A full restored a loaded put that a compaction had dropped

- **Found by:** an independent tester (a model), as symptom A of [the fuzzer](bug-fuzzer-masked-cells-differ.md).
- **Symptom:** A bulk-loaded put under an earlier tombstone was visible in restores of a full, and in a standby that read it.
- **Cause:** Loaded cells are logged under their marker's sequence id, and their file has a lower one. If the load and a purging compaction lay between the start of a full's log and its snapshot, the snapshot had neither the put nor the tombstone. Its cutoff was the file's id, so the put was replayed alone.
- **Fix:** `LoadSequenceIds` raises the id of the compaction's output to the marker's, if the input holds every edit up to it. Otherwise the compaction keeps its tombstones.
- **Regression, never released:** The first version raised one of the files that share the newest id, which changed the source's value of a key that two files of one load share. A reviewer (a model) found that by reading. All such files are now raised; `LoadSequenceIdsTest` shows it.
- **Rejected:** Logging the cells under the file's id loses them if the snapshot falls between the load's flush and its commit. Repeating the snapshot starves a tenant that loads all the time. Keeping the tombstones until the next flush keeps them forever in a table that only gets loads.
- **Cost:** The plugin sets the private field `HStoreFile.sequenceid`. Fulls that were taken before the fix stay as they are.
- **Test:** `BulkLoadCases.fullRestoresNoLoadedPutThatAPurgeDroppedBeforeItsSnapshot`, which failed without the fix.
