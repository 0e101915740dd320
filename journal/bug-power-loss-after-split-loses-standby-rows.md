# A power loss after a standby's split lost rows below the sync point

- **Found by** an independent tester (a model), on a cluster whose DataNodes lost what they had not synced.
- **Symptom.** The tenant was `healthy`, and its promotion reported no loss, but the copy lacked the 100 rows that were applied after the split. Once, a region that was only reopened lacked 105 rows.
- **Cause.** The applier's cells were synced, but not the WALs of `hbase:meta` and of the master's region. After the power loss HBase opened the parent again, and nobody read the daughters' edits.
- **Fix.** Wherever the standby coprocessors are installed, the plugin makes those two WALs, and `hbase:namespace`, sync each write.
- **Tried.** Raising the durability of `hbase:meta`, as for the other two. `HRegion.sync` ignores it for that region, so the plugin changes its WAL's default.
- **Rejected.** Requiring `hbase.wal.hsync`, which slows every promoted tenant's writes, and is not HBase's default. Comparing region ids, which misses the reopening.
- **Cost.** One disk sync for each step of a procedure and each change of a region's state, at both sites. It is not measured.
- **Test.** `MetadataSyncIT` counts the DataNode's syncs. The power loss itself is outside the suite.
