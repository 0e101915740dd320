# An imported retired key became the newest

- **Found by:** an independent tester (a model).
- **Symptom:** After an old export was imported, `keys retire` wrapped the repository's keys with the retired key, and dropped the current one.
- **Cause:** `keys import` puts unknown keys first, and nothing recorded which keys were retired.
- **Fix:** `retire` records them in the repository, under `retired-keys/`, and sorts recorded keys last. Keys that an earlier release retired have no record. `import` still lists the imported key first.
- **Cost:** One empty object for each retired key.
- **Test:** `EncryptedObjectStoreTest.importedRetiredKeyIsNotTheNewest`.
- **The tester's script:** there is none. On a cluster, rotate, retire, import and retire kept the current key.
