# `check --site remote` accepted a spool outside the encryption zone

- **Found by:** an [audit](audit-promoted-log.md) (a model), by reading.
- **Symptom:** With encrypted WALs at the remote site, the first promoted tenant got no backup.
- **Cause:** Only the embedded agent tested its spool, and it starts with the first promotion.
- **Fix:** The check calls the same test.
- **Cost:** None.
- **Test:** `StorageRequirementsTest.encryptedWalsOfTheRemoteSiteNeedAnEncryptedSpool`.
