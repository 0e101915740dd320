# A standby's baseline omitted a tombstone that outlived the one above it

- **Found by:** a developer (a model), by reading [the guard's design](promotion-guard.md). It was not shown on a cluster.
- **Symptom:** After a change of primary, a backdated put would be visible there and masked in the log.
- **Cause:** A load or a repair omitted a tombstone that an earlier one covers. A compaction that was selected between the two purges only the earlier one, and can be logged after the load.
- **Fix:** Loads and repairs keep such a tombstone, by the rule that fulls use (`MaskedCells`).
- **Cost:** Those tombstones, at the standby. A standby that was loaded earlier still lacks them.
- **Test:** `CellResolverTest.standbyGetsACoveredTombstoneThatALaterPurgeCanLeave`.
