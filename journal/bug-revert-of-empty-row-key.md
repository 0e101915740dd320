# A bulk-loaded empty row key failed a revert

- **Found by** an independent tester (a model).
- **Symptom.** The job retried until its timeout and failed, without reverting any row.
- **Cause.** A bulk load can write the empty row key, but HBase's client refuses it in a `Get`, `Put` or `Delete`.
- **Fix.** The job does not read that row, and counts its changed columns as `unwritable`.
- **Cost.** None.
- **Test.** `CurrentRowsTest.rowWithTheEmptyKeyIsNotRead` and `ColumnPlannerTest.columnOfTheEmptyRowKeyIsUnwritable`.
