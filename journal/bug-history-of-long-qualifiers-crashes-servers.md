# One history request ended a server

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** The history of a row with 5,000 writes to a qualifier of 80 kB ran a server out of memory.
- **Cause.** A result was limited by its number of cells, and only values were cut.
- **Fix.** A slice, and the row's state, also end at 6 MiB of cells. That is above 5,000 cells with short keys and values of the greatest length, so such results are unchanged.
- **Rejected.** Cutting qualifiers. Two columns would look alike, and rows and tags can be long too.
- **Test.** `RowHistoryReaderTest.longQualifiersShortenTheSlicesAndTheRow`.
