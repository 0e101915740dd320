# A flush during a compaction dropped a put that copies then unmasked

- **Found by:** a developer (a model), by reading. The test reproduced it on a cluster.
- **Symptom:** Copies showed a put that the source lacked.
- **Cause:** During a purging compaction, a flush dropped a masked put as an excess version, and a version delete removed the newer one. Its reset omits masked puts whether they exist or not, so replay kept the put, and the purge unmasked it.
- **Fix:** Flushes and minor compactions keep an excess version that a tombstone outside their input masks.
- **Cost:** Those puts stay until a compaction reads them with the tombstone. The existing search for tombstones, of at most 1 s, now also runs for each backdated excess version.
- **Test:** `PurgeCases.flushDuringAPurgeKeepsTheExcessVersionThatItUnmasks`, which failed without the fix.
