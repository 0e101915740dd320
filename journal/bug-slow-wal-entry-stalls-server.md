# A WAL entry that took over 20 s stalled its RegionServer's tenants

- **Found by:** a developer (a model), by reading; see [slow reads](capture-slow-reads.md). There is no script for a cluster.
- **Symptom:** Each pass starts the same read and discards it at the timeout, so the server's tenants never advance.
- **Cause:** A late result was dropped, because its commit times belong to the pass that started it. A read with a large entry was also repeated up to eight times with smaller limits.
- **Fix:** `SlowReads` retains the parsed entries of a read that took a second or more, before they get commit times. The next pass takes them. Such a read is repeated only if it exceeds half of the shard.
- **Cost:** The entries are outside `LargeEntryBudget` until the next pass, so they are softly referenced and are read again if the heap runs short. Their encoding must still end within 20 s, and so must the read of one journal file.
- **Test:** `CaptureProgressTest.readThatOutlivesItsPassIsUsedByTheNext`, which failed without the retention.
