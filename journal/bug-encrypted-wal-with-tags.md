# A cell with tags made an encrypted WAL unreadable

- **Found by:** a developer (a model), with the test of [large tags](bug-large-cell-acl-gives-other-tenants-a-gap.md). There is no script for a cluster.
- **Symptom:** Capture read neither that entry nor any later one of the file, whatever its tenant.
- **Cause:** HBase's encoder for encrypted WALs omits the length before a cell's tags, and its decoder expects it. Capture took the missing two bytes for an incomplete entry.
- **Fix:** `EncryptedCells` decodes such cells, so cell TTLs and ACLs are captured.
- **Cost:** None. HBase's own recovery uses its decoder.
- **Test:** `InvalidEntryTest.taggedCellOfAnEncryptedWalIsValid`, and the encrypted case of large tags, which failed without this fix.
