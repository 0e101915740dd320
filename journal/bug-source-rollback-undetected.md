# A rollback of the source's HDFS is noticed only by the next full

**Open.** Found by an independent tester (a model). After the source's disks returned to an older copy, backups and the standby kept changes that the source no longer had, without a gap. A table whose drop was rolled back never returned to the standby, even after a full.

**Cause.** The counters that reveal an older spool go back together with it. A full compared only the chunks of tables that both it and the chain had.

**Partial fix.** A full also compares its set of tables with the unbroken chain's. A difference is a `chain_mismatch`, which withdraws the chain and rebuilds the standby. Until that full, cuts and the standby are still wrong and unreported, so take a full of every tenant after such a rollback.

**Cost.** One read of the previous manifest per full.

**Test.** `FullSimulationTest.aWholeTableThatTheLogLacksIsReported`. On a cluster, the original reproduction still fails before the next full; after it, both tenants' backups and standbys equal the source.
