# Each version delete could scan a whole row under the region's lock

- **Found by:** a developer (a model), with a revert of a row of 1,500,000 columns.
- **Symptom:** The row's lock was held for over 4 minutes. Clients' version deletes had the same cost.
- **Cause:** `ColumnReset` read each column with several `Get`s. HBase tests tombstones and the time range before the column, so each could pass over the row's other cells.
- **Fix:** `StoredRow` opens the row once, seeks to each column, and gives HBase's matcher only those cells and the family's tombstones. A delete of a family version still reads its row, twice in all.
- **Cost:** A reset lists up to twice `VERSIONS` puts, plus one for each further delete. That was already its upper bound.
- **Test:** `ColumnResetTest.otherColumnsOfAWideRowAreNotRead`.
- **On a cluster:** an overwritten row of 250,000 columns was reverted in 60 s, and the slowest put to its region took 3.5 s. The row of 1,500,000 columns was not run again.
