# A reloaded standby table linked to MOB files that HBase's cleaner may archive

- **Found by** a developer (a model), by reading. The test shows the links; the loss of a value was not reproduced.
- **Symptom.** A table that replaced an older copy had references to its staging table's MOB files.
- **Cause.** A staging table flushes and compacts. The master's MOB cleaner archives each file whose name ends in no region of its table, which is true of every link of a clone.
- **Fix.** A staging table has the greatest `MOB_THRESHOLD`, and gets the source's just before its snapshot. A restore's staging table already neither flushes nor compacts.
- **Cost.** Large values stay in the store files until the replaced table compacts. A table that was reloaded earlier needs one major compaction to lose its links.
- **Test.** `StaleTableIT.replacedTableLinksToNoMobFile`. It failed without the fix.
