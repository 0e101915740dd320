# Each version delete can scan a whole row under the region's lock (open)

- **Found by:** a developer (a model), with a revert of a row of 1,500,000 columns.
- **Symptom:** The row's lock was held for over 4 minutes. By reading, clients' version deletes are affected too.
- **Cause:** `ColumnReset.readColumn` reads with a time range, which HBase tests before the column, so it does not skip the other columns.
- **Fix:** Not attempted. A revert refuses [a slice with over 16 version deletes](bug-revert-fails-on-wide-row.md).
- **Test:** None yet.
