# A promoted copy stayed read-only

- **Found by:** an independent tester (a model).
- **Symptom:** After a DataNode pause, a promotion succeeded, but neither site accepted writes.
- **Cause:** A write to `hbase:namespace` timed out and then succeeded, so the master's cache kept the old fence.
- **Fix:** `NamespaceService` brings the cache up to the table first. A server requests that before it records a promotion, freezes or unfreezes.
- **Cost:** It needs the new remote plugin.
- **Test:** `StaleTableIT.promotionWhoseFenceReachedOnlyTheNamespaceTableEndsWritable`.
- **The tester's script:** passes.
