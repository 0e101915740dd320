# The full of a damaged primary made the intact backups suspect

- **Found by** an independent tester (a model), after [a switchover to a standby with a missing file](bug-switchover-promotes-standby-with-missing-file.md).
- **Symptom.** The next full raised `chain_mismatch`, and every backup since the previous full became suspect, although only those had the rows.
- **Cause.** A full is taken to be right. That is the only choice for a source, but a former standby has lists of its files, and nothing read them once it was primary.
- **Fix.** `PrimaryScrubber` continues the scrub at the primary, and records damaged tables in the catalog. While there is one, the tenant is `stalled`, no backup expires, and a full that differs from the chain fails. Without such evidence, a full at one site withdraws no cut from before its switchover if the chain began at the other.
- **Also.** A client's restore of a snapshot and its truncation of a region left the lists out of date, which would have been a false loss. The master's plugin now accounts for both. An independent tester (a model) found a third false loss: HBase deletes an expired MOB file that store files still list, so the scrub skips those.
- **Rejected.** A hold would also stop the standby, and refuse the switchover that repairs the tenant.
- **Cost.** A tenant that has changed its primary is scrubbed at both sites.
- **Not covered.** A full that ends between a loss and the next scrub still makes the cuts since the switchover suspect. They stay restorable with `--allow-suspect`. A MOB family whose TTL is raised after such a deletion is reported as damaged, [rightly](bug-cloned-mob-table-loses-values.md#the-report-of-damage-after-a-raised-ttl-is-true).
- **Tests.** `SuspectsTest.damagedPrimaryNeitherDisprovesNorExpiresBackupsUntilItsRepair` and `fullOfTheNewPrimaryWithdrawsNoCutBeforeItsSwitchover`, `StandbyFileCases.onlyAnUnexplainedRemovalOfAFileIsALoss`.
