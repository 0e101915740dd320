# A restore after a truncation had the earlier regions

- **Found by** an independent tester (a model).
- **Symptom.** After `truncate`, the source had one region and a restore had all earlier ones. No row was affected.
- **Cause.** The plugin recorded the table's regions whether or not the truncation preserved them.
- **Fix.** It reads the procedure's `preserveSplits`.
- **Cost.** One more private field of HBase.
- **Test.** `FullRecoveryIT.restoreHasASplitThatFollowsTheFull`. The tester's script passes.
