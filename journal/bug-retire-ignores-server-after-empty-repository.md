# `keys retire` ignored running servers after the repository was emptied

- **Found by:** an independent tester (a model).
- **Symptom:** It wrapped every key with a master key that a server lacked.
- **Cause:** A server remembered that it had written its record.
- **Fix:** It compares with the stored record.
- **Cost:** One small read per second and server.
- **Test:** `EncryptedObjectStoreTest.serverPublishesItsKeysAgainAfterTheRepositoryLostThem`.
- **The tester's script:** passes.
