# A configuration update during a major compaction made copies lack rows

- **Found by:** an independent tester (a model).
- **Symptom:** `Admin.updateConfiguration()` ran while a major compaction dropped tombstones. A complete backup and the healthy standby then lacked 100 later puts with older timestamps.
  It needs `hbase.replication.bulkload.enabled`, or a table with a coprocessor list of its own.
- **Cause:** `HRegion.onConfigurationChange` then replaces the coprocessors of an open region. The new `RegionHooks` knew nothing of the compaction, so it logged no purge.
  It also lacked the locks, running loads and timestamps of its predecessor, and a standby's observer lost its gate and its pinned cut.
- **Fix:** At both sites, a starting instance takes over the observer of the region's previous one. A source region that gains the plugin while it is open records a loss of its table,
  and is a fault until it reopens. There is no cost.
- **Test:** `CoprocessorReloadTest`.
