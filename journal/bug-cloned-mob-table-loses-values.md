# A cloned or restored MOB table lost its values

- **Found by:** an independent tester (a model), after [the fix of the master's cleaner](bug-renamed-mob-table-loses-values.md).
- **Symptom:** Scans of a MOB table at the source failed with `FileNotFoundException` if it was cloned beside its original, which was dropped a cleaner's period later; if its snapshot was restored in place and deleted; or if it was renamed twice. In the first two cases the standby kept the values, and the tenant stayed `healthy`.
- **Cause:** Both are in HBase, which does not recognize a link to a MOB file. `RSMobFileCleanerChore` archives the link when its name ends in one of the server's regions. A snapshot skips it as an empty file. Nothing then protects the target in the archive.

| option | why not, or why |
| --- | --- |
| Replace the RegionServer's cleaner | Leaves the snapshot's fault. |
| Add the links to a snapshot's manifest | A clone then gets a link to a link, whose back reference protects nothing. |
| Give a clone copies | Doubles the table's size inside a procedure of the master. |
| Keep every archived MOB file that a store file refers to | Also keeps the files that a TTL has expired, until a major compaction. One unreadable store file would keep the garbage of every MOB table. |
| **The same, only for files that have ever had a link** | Chosen. A read needs no link, because it searches the archive of the table that wrote the file. |

- **Fix:** The plugin's HFile cleaner keeps one back reference of a MOB file as long as that file exists (`LinkedMobFiles`). Before such a file is deleted, `MobReferenceSearch` reads the references of all tables and snapshots. It keeps the file after any failure, and while a snapshot of such a table runs.
- **Cost:** One NameNode call for each archived MOB file, and up to two for each linked one in every pass. While a file is held, one search a day, and one in each pass that can delete a linked file. No RPC handler runs it.
- **Not covered:** a link whose back reference HBase deleted before this plugin ran. A major compaction gives such a clone its own files.
- **Test:** `LinkedMobFilesTest` runs HBase's snapshots, clones and cleaner of the archive; six of its seven cases fail without the fix. On a cluster with periods of seconds, all three tables kept their values, and the archive had no MOB file after their major compaction or drop.

## The report of damage after a raised TTL is true

HBase deletes an expired MOB file and leaves its references. The scrub reports that file only once the raised TTL includes the day of its newest cell, and a read of such a cell
fails (`MobFileCleanerTest.valueIsUnreadableIfItsFileWasDeletedUnderALowerTtl`). Only the fourth option would prevent that. The way out is to lower the TTL again, run a major compaction, and then raise it.
