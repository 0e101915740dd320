# A revert's write could follow a truncation or drop

- **Found by:** a developer (a model); it was a known issue.
- **Symptom:** One batch of old rows reached the emptied or recreated table. The job deleted them again, unless its server failed first. After a snapshot restore it did not.
- **Cause:** HBase's client delivers a write to whichever table has that name. The cleanup was also harmful: its tombstones masked an import with the original timestamps.
- **Fix:** An attempt lists the table's regions before it waits for current log. Each write names its region and that region's open sequence id, and the plugin refuses it in any other. Every such DDL reopens the regions, so the log has it or the write fails. The cleanup is removed.
- **Cost:** After a region has moved, split or reopened, the next write to it starts a new attempt. The plugin of release 0.3.0 does not check the region.
- **Test:** `RevertModelIT.writeInFlightDoesNotFollow*` and `jobContinuesAfterItsRegionHasReopened`; `RevertRunnerTest.noPutReachesARecreatedNamespace`.
