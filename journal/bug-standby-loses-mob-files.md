# A standby lost its MOB files after a split, and was promoted as healthy

- **Found by** an independent tester (a model), from HBASE-30524.
- **Symptom.** After a region of a MOB table split at the standby, scans failed with `FileNotFoundException`. The tenant stayed `healthy`, and its promotion succeeded.
- **Cause.** The master's MOB cleaner archives each file that is named after a region which no longer exists, although the daughters refer to it. And an applier only writes, so nothing read the copy.

## Prevention

| option | why not, or why |
| --- | --- |
| No splits in MOB tables | A region grows without a bound. |
| A cleaner that keeps the archived files | One more property in every remote `hbase-site.xml`, and a second index of references. |
| A requested major compaction after each split | Races with the cleaner, and fails if compactions are off. |
| **Values stay in the store files** | Chosen: there is no file to lose, and staging tables already did this. Compactions rewrite the large values. |

A standby of release 0.4.0 gets one major compaction, which moves its values inline. A promoted copy and a restored table keep the greatest threshold too, with a warning, and a failback gives the source its own back.

The source's own tables have [another remedy](bug-source-loses-mob-files.md).

## Detection

A client scan is answered from caches and open descriptors, and a listing of the directory cannot show a file that is missing. So each open region checks its own list of files: it asks the NameNode about every file, and reads the next 1 MiB with a new reader. That runs once a minute, and before a promotion.

A table with a missing or corrupt file becomes stale with time zero, so only that table is loaded again, beside the old one. Treating every failed read that way would reload all tenants after a short outage of three DataNodes. An unavailable file is therefore the standby's error for ten minutes first.

- **Cost.** Two NameNode calls a minute for each file, and up to 1 MiB read for each region.
- **Not covered.** Corruption that neither HDFS nor the cursor has reached yet. [Closed regions](bug-standby-loses-closed-file.md) have their own check.
- **Test.** `StandbyFileCases`, in `StaleTableIT`.
