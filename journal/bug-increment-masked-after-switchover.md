# A stale tombstone masked increments and appends

- **Found by:** an independent tester (a model).
- **Symptom:** A column had timestamps in microseconds. The source had deleted its newest version, and purged that tombstone. After a switchover, every increment of 100 returned 101, and a get returned 100. The standby and a restore had 101.
- **Cause:** HBase gives the result the timestamp `max(current + 1, now)`, which was that of the stale tombstone. The guard checked only the request's cells, and took them for `now`.
- **Fix:** The guard also checks the computed cells, in `postIncrementBeforeWAL` and `postAppendBeforeWAL`. Promotions use the same guard. A clone's reader omits the tombstone.
- **Cost:** On a former standby, each increment or append allocates one `Put`. It reads only if a result is at or below the bound of the stale tombstones.
- **Test:** `PromotionCases.staleTombstoneAheadOfTheClockMasksNoComputedCell`.
