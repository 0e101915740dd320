# A promotion enabled a stale table that its owner had disabled

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** A table was disabled, restored from a snapshot and left disabled. A promotion before its table full made it accept reads and writes.
- **Cause:** A promotion enabled every stale table, because HBase disables a table before it drops, truncates or restores it.
- **Fix:** The table stays disabled if the log after its invalidation has no enabling, drop or truncation of it.
- **Cost:** If the source is lost between a restore of a snapshot and the enabling, the promoted table is disabled, as the source's was.
- **Test:** `StaleTableIT.promotionEnablesARestoredTableOnlyIfItsOwnerHas`. It failed with the fix disabled.
