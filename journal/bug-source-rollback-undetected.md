# A rollback of the source's HDFS was noticed only by the next full

Found by an independent tester (a model). After the source's disks returned to an older copy, backups and the standby kept changes that the source no longer had, without a gap. A table whose drop was rolled back never returned to the standby, even after a full.

**Cause.** The counters that reveal an older spool go back together with it. The restarted source sealed a range that the repository already had, and the server trimmed it as a repeated shipment. A full compared only the chunks of tables that both it and the chain had.

**Fix.** Such a rollback needs a restart of HBase; running processes notice it by their counters. A new master first journals `StartMaster` for every tenant, and capture gives it the commit time just after the predecessor's last sample. Without a rollback, no log can pass that time without the operation. A server whose log does records a `capture_loss` gap (`SourceRollback`). An agent keeps such a segment until a server has examined it, even if the remote log is longer. A full also compares its set of tables with the unbroken chain's.

| option | why not |
| --- | --- |
| Compare the content of the overlap | Net segments and compaction change it, and a false alarm costs a baseline. |
| Store the master's counter in the repository | Every shipment and heartbeat would have to carry it and wait for the comparison. |

**Cost.** One more operation per tenant and master start, a new type in format 4. One read of the previous manifest per full.

**Not covered.** By reading, a namespace that was created after the copy stalls, and one that was dropped gets a new id. Neither was run. If the repository's log has a gap at the time of the copy, detection needs a master whose clock is past the end of that log.

**Test.** `SourceRollbackTest`, `TenantShipperTest`, `PluginFaultIT.continuesTheJournalAfterAMasterCrash` and `FullSimulationTest.aWholeTableThatTheLogLacksIsReported`. The original reproduction passes on a cluster. A trial of the simulation with 24,000 added starts of the master had no false gap.
