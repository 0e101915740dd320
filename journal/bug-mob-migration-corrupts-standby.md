# Moving a family out of MOB replaced the standby's values with file names

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** After `MOB_THRESHOLD` was raised, a major compaction and `IS_MOB => false`, the standby returned 100 references.
- **Cause.** The standby has its own MOB files, and did not run the compaction that inlines them.
- **Fix.** A family of an existing copy that has `IS_MOB` keeps it, with the greatest threshold (`MobFamilies`). The override is recorded in the descriptor, so restores and failbacks undo it.
- **Cost.** The standby's descriptor differs from the source's in those two attributes, also after a promotion.
- **Test.** `StoreFileCases.standbyKeepsItsValuesWhenAFamilyLeavesMob`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
