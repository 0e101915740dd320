# DDL under a master without the plugin was lost without a gap

Found by an independent tester (a model). A backup master without the plugin truncated one table and created another. Later complete backups had the old rows and lacked the new table.

**Cause.** Nothing recorded which masters had been active, so the next master continued the journal.

**Fix.** Every master scans `hbase:namespace` before it runs DDL. The RegionServer of that table records the active master's name at each scan and opening. A starting master records a loss of all tenants for each such name that has no counter in the spool, and for itself if it loaded the plugin after its start. If that RegionServer lacks the plugin too, [its own loss](bug-site-without-plugin-loses-writes.md) applies.

**Cost.** A master without the plugin costs every tenant a baseline, even if it ran no DDL. One ZooKeeper read for each scan of `hbase:namespace`. `tallow check` still cannot name such a backup master, because HBase loads no coprocessor in one.

**Test.** `UnloggedChangeIT.ddlUnderAMasterWithoutThePluginIsAGap` and `MasterJournalTest`. The original reproduction passes on a cluster.
