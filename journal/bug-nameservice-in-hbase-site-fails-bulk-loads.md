# HA client properties in hbase-site.xml failed a promoted copy's bulk loads

- **Found by:** an independent tester (a model).
- **Symptom:** With `dfs.nameservices` only in a RegionServer's `hbase-site.xml`, a new primary with stale tombstones refused valid bulk loads: "Couldn't create proxy provider class". The check of a file's family was skipped at both sites.
- **Cause:** `LoadedFamilies` opened the file system with a configuration that wraps others. HDFS's failover proxy provider uses `Configuration`'s copy constructor, which does not see wrapped entries.
- **Fix:** The entries are copied into a plain `Configuration`.
- **Cost:** That copy, once for each file of a bulk load.
- **Test:** `LoadedFamiliesTest.fileSystemGetsThePropertiesOfARegionsConfiguration`.
