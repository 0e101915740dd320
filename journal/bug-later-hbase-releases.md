# Three changes in HBase 2.6.5 to 2.6.7 would have given wrong copies

Found by reading the differences from 2.6.4. Those releases were not run: each test imitates one behaviour on 2.6.4.

## Covered tombstones (HBASE-30036)

**Symptom.** The applier purges a standby's tombstone by writing a marked copy, flushing, compacting, and waiting until
no marked copy is left. A flush of 2.6.6 drops a marked copy that another tombstone covers. The wait then ends, and the
original still masks a put that the source shows. 2.6.4 drops that copy too if a masked put lies between the two, which
was not known.

| option | result |
| --- | --- |
| Keep every tombstone in every flush | A column that is often written and deleted would keep them all, and a standby never purges them by itself. |
| Purge everything that a marked tombstone covers | Also removes the source's live tombstones, which a promotion has just written. |
| A tracker that keeps 2.6.4's rule, and drops nothing behind a marked tombstone | Chosen: `TombstoneRetainingTracker`. |

HBase does not track a tombstone that is newer than an open scanner. So a row's repair also reads the purged keys again,
and repeats the purge while one is stored, which costs one read. A promotion's purge has only the tracker.

## Expired cells in raw scans (HBASE-29896)

From 2.6.5, a raw scan returns the cells whose own TTL has ended. The applier and a revert take each raw put for a
stored version. Their scans now carry an attribute, for which the plugin adds `ExpiredCellFilter`. A filter in the client
would not do, because a revert's scan returns no tags. HBase removes duplicates before it filters, so an expired put
would hide an unexpired one with the same timestamp. The filter therefore looks that put up, and returns it in the expired
one's place. That costs a seek for each expired put, and nothing on 2.6.4, where the filter meets none.

## Reloaded coprocessors (HBASE-29526)

From 2.6.5, a configuration update that changes a server's coprocessors creates all of them again, and stops none. The
first instances keep their RPC services, and the new ones get the hooks.

- The source master got a second journal, which fenced the one that answered samples. Instances now share their state
  (`CoprocessorReload.getServerState`), as do the remote master's, whose fence must see the DDL in flight.
- If the update removes the plugin, the old service kept vouching for a journal without the DDL. `MasterPresence` fails
  the samples and records a loss. It polls every 200 ms, so a master that loses the plugin, runs DDL and dies within that
  time goes unnoticed. No hook precedes the removal, and HBase notifies its configuration's observers in no fixed order, so
  an observer would shorten that time and not end it.

## The version check

`tallow check` passed every `2.6.*`, even 2.6.0. It now passes 2.6.4, warns of other patch releases, and fails the rest.
It reads only the active master's version. Reading the RegionServers' from the cluster's metrics failed a healthy
cluster, because HBase gives a client `0.0.0` for each.

**Tests.** `RawCellsTest`, `MasterJournalIT`, `CoprocessorReloadTest` and `SiteCheckTest`.
