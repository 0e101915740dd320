# A version delete just before a compaction's commit lost a put

- **Found by:** an independent tester (a model), as symptom B of [the fuzzer](bug-fuzzer-masked-cells-differ.md).
- **Symptom:** Restores and the standby lacked a put that a purge had unmasked at the source.
- **Cause:** A column reset lists only visible puts, and replay keeps an unlisted one only if it was masked at the reset. The purge marker precedes the commit. A reset between them omitted the put, which the log showed as unmasked. A reset with the marker's commit time counted as later, too.
- **Fix:** A batch with resets ends before the marker, or waits for the commit. At equal commit times, the reset counts as earlier.
- **Cost:** Such a batch, and the region's writes behind it, wait for two WAL syncs and the tracker's update. After 30 s the client gets `RegionTooBusyException` and retries.
- **Not covered:** If clock skew gives a marker and a later reset one commit time, a masked put that a flush discarded after the commit returns in the copies.
- **Test:** `PurgeCases.versionDeleteBetweenAPurgeMarkerAndItsCommitLosesNoUnmaskedPut` and `CellResolverTest.purgeUnmasksAPutThatAResetWithTheSameCommitTimeOmits`, which failed without the fix.
