# A key rotation during a read failed an intact full

- **Found by:** an independent tester (a model).
- **Symptom:** `keys retire` ran while `verify` reloaded the tenant's key. An existing object was recorded as missing.
- **Cause:** The rotation deleted the listed copy of the key, and its `FileNotFoundException` passed for that of the data object.
- **Fix:** `KeyRing` lists the copies again. No failure to load a key has a class that callers take for damage, which covers every reader of the repository.
- **Cost:** None.
- **Test:** `EncryptedObjectStoreTest.keyIsLoadedAgainIfARotationDeletesItsListedCopy`, `failureToLoadAKeyIsNotTakenForDamageToTheObject`.
- **The tester's script:** passes.
