# A tenant could not fail back once the source had ended its id

- **Found by:** an independent tester (a model). A developer (a model) had recorded the case of `default`.
- **Symptom:** After a drop of the namespace at a deposed source, the rejoin gave the tenant a second id, and every switchover timed out. A rebuilt source whose agents started first gave `default` a new id, and its rejoin was refused for ever.
- **Cause:** A queue took only an id above its last one. Name resolution, status and the scheduler of fulls took every later id for a successor.
- **Fix:** The site record of a standby [decides its id](../docs/internals/standby.md#ids-at-a-standby-source). `Controls.replacesLaterId` tells a replaced id from a successor by the term's boundary, so it also holds if an older repository lacks that id's drop. The spool's watermark of a name is now that of the id with the latest log, not of the greatest id.

| option | verdict |
| --- | --- |
| Hand the tenant over to the source's new id, as a branch is | It needs a baseline, and splits the backups, holds and tokens between two ids. |
| Restore the id under any record | A rollback of the source brings back a primary's record of a dropped tenant, and a client can create the namespace before a fence returns. Only a standby's namespace is surely the applier's. |
| Register at once, behind the queued drop | Merges and evictions group segments by id, and would move the drop to the end. |

- **Cost:** One more listing of HDFS with each listing of the namespaces, and one read for each change of a site record. If a spool from before the rejoin replaces the present one after the failback, the tenant can get a new id, with a reported gap.
- **Test:** `RejoinedIdentityTest`, `SiteLogTest.defaultRejoinsARebuiltSourceThatGaveItANewId`, `BufferedSpoolTest.idThatRejoinsReplacesTheWatermarkOfALaterId`.
