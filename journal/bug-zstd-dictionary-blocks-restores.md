# A family with a ZSTD dictionary could not be restored where the dictionary exists

- **Found by:** an independent tester (a model), who tested the two earlier fixes of dictionaries.
- **Symptom:** A restore to the source failed with "Dictionary mismatch", and a failback stayed in `sending` with both sites read-only.
- **Cause:** `HFileSetWriter` compressed with the dictionary, and HBase's load tool opened the file with the site's configuration.
- **Fix:** Tallow's files use no dictionary. A store with one reads them, as it reads the files from before the dictionary was set.
- **Cost:** Restored files of such a family are larger until HBase compacts them.
- **Test:** `HFileSetWriterTest.fileOfAFamilyWithADictionaryOpensWithTheSiteConfiguration`.
