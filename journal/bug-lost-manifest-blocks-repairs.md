# One lost manifest stopped the repairs of all fulls

Found by an independent tester (a model). After one full lost its manifest, a lost chunk of an unrelated full was never repaired, although later fulls had its rows.

**Cause.** `ObjectRepairer.repairObjects` gave up if any uncollected full was unreadable.

**Fix.** An unreadable full blocks only the objects that it may use: those in its own directory, and in those of the fulls that it shares chunks with.

**Cost.** None.

**Test.** `ObjectRepairerTest.lostManifestOfAnUnrelatedFullPreventsNoRepair`. It failed before the fix. The reproduction on a cluster passes.
