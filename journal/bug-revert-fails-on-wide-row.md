# One wide row or hot column failed a revert

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** A row with over 64 MiB or 200,000 cells failed the job. So did a counter with that many increments since `--from`.
- **Cause:** A row's cells and log were read into memory whole.
- **Fix:** Such a row is read and written in slices of columns. A write may have any number of [version deletes](bug-version-delete-scans-wide-row.md). It ends once their columns hold 32 MiB, because the plugin logs those versions, and invalidates the table at 64 MiB.
- **Cost:** Such a row changes in several atomic writes, and its keys are scanned once for each.
- **Remaining limits:** A single column over the limit is a conflict. Over 200,000 tombstones of one row's family fail the job, because every slice needs them. Both are reported and [documented](../docs/revert.md), so neither is a known issue.
- **Test:** `RevertRunnerTest.rowOverTheLimit*`, `writeIsDivided*` and `columnWithLogOverTheLimit*`; for the tombstones, `ColumnPlannerTest.rowOfManyFamilyTombstonesIsRefusedByName`.
