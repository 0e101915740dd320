# A compaction that failed after its marker purged tombstones only in the copies

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** A table's coprocessor threw in `postCompact`. The source kept a tombstone, and a restore showed the later put that it masks.
- **Cause.** The marker is logged before the commit, and HBase has no hook for a failure. Every later flush logged the marker again.
- **Fix.** The plugin detects that the store has released the input files without replacing them: before each write and flush, at the next selection, and by a poll.
  It then invalidates the table, and again when the region closes, because the region reopens with the output. It does not delete that output, which HBase's own WAL may name.
- **Cost.** Two table fulls for such a failure. The plugin reads the private field `HStore.filesCompacting`.
- **After a crash.** The second invalidation was missing if the server died instead of closing that region. The failure now leaves a record in the spool, which the next opening reports. It is deleted after 30 days.
- **Test.** `StoreFileCases.copiesFollowACompactionThatFailsAfterItsPurgeMarker` and `PurgeCases.copiesFollowARegionThatReopensWithTheOutputOfAFailedPurgeAfterACrash`. Each failed without its fix.
