# Suspicions about capture and clocks

Those that showed have their own files: [a resumed RegionServer](bug-resumed-regionserver-counts-as-live.md), [an uninstall under an older plugin](bug-uninstall-without-counters-leaves-no-gap.md),
[an erased id](bug-erased-id-hides-repeated-drop.md), [a family name that is not UTF-8](bug-binary-family-name-loses-cells.md), and [alerts and history](bug-clock-step-hides-alerts-and-history.md).

| suspicion | what was tried | result |
| --- | --- | --- |
| A plugin that stays inactive loses writes and DDL | Read the observers' `start` | It writes neither a start marker nor a counter, so it is a gap like a missing plugin. Not run with another HBase |
| `sampleMaster` accepts a former master; its `appendDrop` deletes a successor's markers | Read `MasterJournal` and ran `MasterJournalTest` | Already fixed: bug-paused-master-stale-ddl.md |
| `ShardWriter.acquireBase` gives equal fences before and after a spool rollback | Read `admitPass`; ran the simulation's store swaps | The fences are equal. A pass that spans the rollback and takes over 5 s samples again, sees the loss and is discarded; a late create has the wrong parent. No violation |
| A WAL entry is sealed twice across a spool swap, with two clocks ahead | The same run | Did not show |
| A power loss without `hbase.wal.hsync` | [Three truncated replicas](faults-seed-205.md#power-loss-without-hbasewalhsync) | The source loses the same writes; a captured one is a WAL below its synced length |
| A full of a disabled table omits a family whose name is not UTF-8 | Ran it on a cluster | Did not show: the snapshot has the name's bytes |
| `LoadedFamilies` checks only a file's first and last key | Read `RegionCursor`; ran `BulkLoadFilesTest` | An untyped cell in between is a reported gap, and fails the fulls: bug-bulk-load-untyped-cells.md |
| A clock that was ahead raises the floor of part names | Read `TenantRepository.storePart` | New names follow the floor |
| Pins store future times | `ExpiryClockTest` | A pin from a clock that was ahead only lasts longer. A collector whose clock was ahead [removed live pins](bug-wrong-clock-removes-pin.md) |
| An agent's clock that is seconds ahead puts recovery points in the future | No new attempt | Bounded by 30 s: bug-agent-clock-step-persists.md |
