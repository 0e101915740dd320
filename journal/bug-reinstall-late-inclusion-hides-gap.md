# A tenant that was included late after a reinstall had no gap

Found by an independent tester (a model). After an uninstall and a reinstall, a tenant was excluded at first. Once included, its old chain extended over the period without Tallow.

**Cause.** The collector deleted the losses of a namespace that was no tenant, and recorded nothing. The later registration took the old id, and sealed that period as idle.

**Fix.** If the namespace has a recorded id, the collector records how far it removed slices. The sequencer seals that range as a gap.

**Cost.** Two NameNode calls per collection and excluded namespace.

**Test.** `BatchCollectorTest.removalOfAnExcludedLossIsRecordedForAFormerTenant`. The original reproduction passes on a cluster.
