# A closed NameNode connection failed an intact full

- **Found by:** an independent tester (a model).
- **Symptom:** A connection closed while `verify` reloaded the tenant's key, and an intact object was recorded as damaged.
- **Cause:** Hadoop's `EOFException` from a listing passed for a truncated object.
- **Fix:** `HdfsObjectStore` converts it in listings as it does in reads, and [`KeyRing` converts it too](bug-key-rotation-fails-intact-backup.md).
- **Cost:** None.
- **Test:** `HdfsStreamFailureTest.closedConnectionDuringAListingIsNotTakenForTruncation`.
- **The tester's script:** passes.
