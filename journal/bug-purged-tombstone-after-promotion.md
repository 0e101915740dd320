# A promoted copy keeps tombstones that the source had purged (open)

- **Found by:** an independent tester (a model).
- **Symptom:** puts with old, explicit timestamps were acknowledged by a promoted copy, and stayed hidden.
- **Cause:** a standby keeps every tombstone, and removes a purged one only when a logged put needs that.
- **State:** open; no fix was built. Removing them during the promotion takes a scan and a major compaction of the whole tenant, during which neither site accepts its writes.
  A fix without that downtime has to remove them in the background after each logged purge, and let a promotion wait only for the remainder.
- **Workaround:** major-compact the promoted tables before such clients return.
- **Test:** `StaleTableIT.promotedCopyShowsAPutBelowATombstoneThatTheSourcePurged`, which is expected to fail.
