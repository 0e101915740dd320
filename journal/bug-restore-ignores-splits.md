# A restore lacked the splits after the newest full

- **Found by** an independent tester (a model).
- **Symptom.** A table that had split into 4 regions after its full was restored with 1. No row was affected.
- **Cause.** The log had no operation for a split or merge.
- **Fix.** The master journals `DefineRegion` as the procedure's last step, and images fold it into their split keys. The standby skips it, so it ends no step.
- **Cost.** A journal record per split or merge, and a new type in format 4. A cut while the procedure runs has the earlier regions.
- **Test.** `TenantHistoryTest` and `FullRecoveryIT.restoreHasASplitThatFollowsTheFull`, which failed before and now waits for the split's acknowledgement. The tester's script passes.
