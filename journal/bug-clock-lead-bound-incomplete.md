# The wait for the old primary's clock omitted cells and promotions

- **Found by:** an independent tester (a model), for the first three rows; the others by reading.
- **Symptom:** With a source RegionServer 25 s ahead, an acknowledged put at the new primary kept the old value, and a deleted row stayed, despite [the first fix](bug-clock-skew-hides-writes-at-new-primary.md).

| cause | fix |
| --- | --- |
| A full's cells have no commit time, so none counted as ahead. | Every cell is compared with the end of its step or load. |
| A step and a repair skipped ordered cells of `NEW_VERSION_BEHAVIOR`. | They count. |
| `--keep-copy` did not wait. With a record, its warning used the sync point alone, and only for the remote site. | It waits like any promotion. The term keeps the end of a longer lead for the warning, at either site. |
| An offline promotion compared no clock. | It fences the appliers, and waits until the source's clocks are 31 s past the copy's last target. |
| An abandoned step has written cells without reporting them, and a stale table lowers the sync point. | The bound includes the mark, and 31 s past a pending target. |
| A first promotion compared the server's clock. | It asks the remote RegionServers. |
| One silent RegionServer made the site's clock zero, which looked like a lead too long to wait for. | The server's clock replaces it. |
| The bound followed the idle log, so a running source whose master was up to 60 s ahead delayed the promotion for ever. | Idle log after the drain does not count. |

- **Rejected:** storing the bound in the standby's mark for offline promotions. It would miss a partly applied step, and a lost site is rarely given up within 31 s.
- **Remains:** A RegionServer that drifts more than 31 s from its master after its start looks like a client that dates its cells. A standby that was fenced has no bound in the catalog. A restore does not wait.
- **Cost:** `--keep-copy` waits for the skew. Without any skew, an offline promotion, and that of a copy with an abandoned step or load, wait until 31 s after that step. A first promotion makes one call to each remote RegionServer, and one a second while it waits. Format 6 has `leadEndTime`.
- **Test:** `ClockLeadCases`, `RoleCases.offlinePromotionWaitsForTheOldPrimarysTimestamps`, `PromotionWarningsTest`, and the tests of clocks and timestamps in `DrainedPromotionTest` and `ForcedPromotionTest`.
