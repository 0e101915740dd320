# The end of one bulk load failed another's inspection

- **Found by** a developer (a model), from one failure of `CloneRestoreIT`, which loads three tables on one connection.
- **Symptom.** A load into a promoted copy failed with `CorruptHFileException`, caused by "Filesystem closed". By reading, the check of a file's family was skipped in the same race.
- **Cause.** The plugin opened the files with `FileSystem.newInstance`, which Hadoop's cache still lists under the request's user. HBase closes all of that user's instances when its last running load ends, and counts a load only after the plugin's hook.
- **Fix.** The plugin's instance bypasses the cache.
- **Test.** `LoadedFamiliesTest`.
