# HBase's cleaner deleted the source's MOB values after a split

- **Symptom.** A day after a region of a MOB table splits, scans of the source fail with `FileNotFoundException` (HBASE-30524). Backups had the values, and [standbys](bug-standby-loses-mob-files.md) were already safe. A table that a restore writes to the source was exposed too.
- **Cause.** The master's cleaner collects the names that store files refer to, and then ignores them: it archives every old file that is named after a region without a directory.

| option | why not, or why |
| --- | --- |
| The greatest MOB threshold, as at the standby | Changes the tenant's schema and its compaction load. |
| A greater `hbase.mob.min.age.archive` alone | Keeps deleted values on disk for ever. |
| An empty directory for each removed region | HBCK reports it as an orphan. |
| Replace the master's chore through its private field | The plugin would also have to expire files by their TTL. |
| **That age in the master's configuration only, and a chore of the plugin for those files** | Chosen. RegionServers clean their own regions' files as before, and the master still applies the TTL. |

`MobFileCleaner` archives a subset of what stock HBase would. It lists the table's store files until it finds no new one, so that a concurrent compaction or split cannot hide a reference. An unreadable store file, or one without the list of its MOB files, keeps all of its family's.

- **Cost.** Once a day, one NameNode call for each MOB file, and a read of each store file's metadata in a family that has files of a removed region.
- **Tests.** `MobFileCleanerTest` runs both cleaners on a real region's files. On a cluster with periods of seconds, once: the file outlasted a split and its parent's removal, and was archived after its values were overwritten.
