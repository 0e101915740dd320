# One wide row or hot column failed a revert (partly open)

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** A row with over 64 MiB or 200,000 cells failed the job. So did a counter with that many increments since `--from`.
- **Cause:** A row's cells and log were read into memory whole.
- **Fix:** Such a row is read and written in slices of columns. A single column over the limit is a conflict. Over 200,000 tombstones of one row's family still fail the job, because every slice needs them. So does a slice with over 16 version deletes: without that limit, the tester's overwritten row of 1,500,000 columns held its row lock for over 4 minutes, until the cluster was stopped. The plugin's `ColumnReset.readColumn` reads with a time range, which HBase tests before the column, so each delete can read the whole row. That cost also applies to smaller rows and to clients' version deletes, and is not fixed.
- **Cost:** Such a row changes in several atomic writes, and its keys are scanned once for each.
- **Test:** `RevertRunnerTest.rowOverTheLimit*` and `columnWithLogOverTheLimit*`.
