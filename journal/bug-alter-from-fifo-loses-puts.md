# Leaving FIFO compaction deleted live puts at the source

- **Found by:** an independent tester (a model).
- **Symptom:** A family with FIFO compaction had puts with one timestamp and mixed cell TTLs. After an alter to the default policy, the puts with a TTL vanished, and a major compaction deleted them. The copies kept them.
- **Cause:** Under FIFO compaction, a stored discard marker has the timestamp of a put. A region applied markers only if a file had a reserved timestamp, or its store's *present* policy was FIFO. After the alter, HBase took each marker for a tombstone.
- **Fix:** Every read and compaction of a protected region applies the markers that it meets, as those of replicas, excluded namespaces and the remote site already did.
- **Also:** A store ignores the markers in a bulk-loaded copy of such a file, but the log took them for tombstones, so the copies lacked those puts. The log now omits them (`RegionCursorTest.loadOmitsAMarkerThatNamesAnotherSequenceId`).
- **Rejected:** Recognizing such files by their tags: a flush can drop the only put with a TTL and keep its marker. A table attribute or new file metadata: neither covers the files that release 0.5.0 wrote.
- **Cost:** Each store scanner allocates a tracker, each tombstone is compared with the marker's format, and each raw scan gets a filter. Not measured. Flushes are unchanged, apart from the tracker.
- **Test:** `DiscardMarkersTest.markersFromFifoCompactionHideNoLivePutUnderAnotherPolicy`.
