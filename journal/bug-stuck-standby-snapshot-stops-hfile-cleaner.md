# One offline standby region stopped the remote HFile cleaner and every tenant's snapshots

- **Finder.** An independent tester (a model).
- **Symptom.** With one region of a large standby table unassigned, HBase deleted no archived file, and no other table got a snapshot.
- **Cause.** The [fixes for fulls](fulls-offline-regions.md) did not cover the standby's snapshots. The plugin had two patterns for Tallow's snapshot names, and that of `StuckSnapshots` knew only fulls. The server's one thread waited ten minutes for the snapshot, and enforced no cap meanwhile.
- **Fix.** The server checks the regions first, and stops waiting as a full does. `SnapshotKind` is the plugin's only list of names. Every kind gets the retry of lost replies. Only a kind whose reader detects a missing file is hidden from the cleaner; a rejoin's snapshot can hold the only copy of its rows. A stuck standby snapshot is also [aborted](bug-snapshot-blocks-reload-of-damaged-standby.md).
- **Cost.** One scan of `hbase:meta`, and one call to each of the table's RegionServers, for each snapshot.
- **Tests.** `SnapshotSelectionTest.tableWithAnOfflineRegionStartsNoSnapshot`, and `BlockedDdlCases` in `StaleTableIT`.

## The cap between two checks

One major compaction makes a snapshot the only holder of all of a table's files, so no periodic check can keep the cap at every moment.
The excess costs no space under the defaults: HBase keeps each archived file for five minutes (`hbase.master.hfilecleaner.ttl`), and a check follows within about two, plus one snapshot, during which HBase cleans nothing. This is by reading.
