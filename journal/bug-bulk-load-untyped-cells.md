# A bulk-loaded cell without a valid type was deleted only in the copies

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** A delete at the timestamp of a loaded cell of type `Maximum` leaves that cell at the source. Copies had it as a put, which such a delete masks.
- **Cause.** The type orders a cell among those of its timestamp, and Tallow's formats have only the valid types.
- **Fix.** The plugin refuses a file whose first or last cell is untyped. Any other such cell fails the read of its file: a load invalidates the table, and a full fails and names the row.
  A promoted copy gives an untyped put the type `Put`, as the source does; that part has no test.
- **Cost.** A tenant that already stores such a cell gets no full until the row is rewritten and compacted.
- **Test.** `StoreFileCases.fileWithAnUntypedCellIsRefused`, which failed without the fix, and `BulkLoadFilesTest.untypedCellInsideAFileIsReported`.
