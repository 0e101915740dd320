# A reload deleted the only copy of the newest writes

- **Found by** independent testers (models), in three ways: servers started on the second copy after the source was lost; a lost group log with a lost source (`lost-group-log-overwrites-intact-standby`); and a full of a primary that had lost a store file.
- **Symptom.** Within seconds, and before any command, the intact standby was reloaded from an older cut or from the damaged primary.
- **Cause.** Every detector requested a baseline, and the load trusted the catalog. Only a requested promotion compared the copy with the cut, and it used the older catalog's watermark.
- **Fix.** Each baseline passes `ReloadGuard`, which reads the standby's own mark. A copy that is beyond every chain, or that a full has contradicted, gets a `CopyConflict` in the catalog.
  - An earlier cut never replaces a copy that can be promoted. A later one does so without an operator, unless the log shows that the primary's site may have gone back too.
  - After a mismatch, nobody knows which side is damaged, so the reload waits for `tallow release`.
  - `AheadCopies` puts the standby's tables into the older catalog, so that a promotion takes the copy as it is, with its own settings.
- **Options.** Snapshots before each doubtful reload need no operator, but no promotion can use them, they fail on a damaged table, and they count against space quotas. Waiting for an operator after every older repository would stop 400 standbys although the source has all their writes.
- **Cost.** After a mismatch, a standby stays behind until an operator decides, and a promotion needs `--keep-copy` or that decision. The sync point of a copy that was ahead is the older catalog's, because a table may have been invalidated since; its loss bound is therefore too large. Its stale tombstones are bounded by the copy's time, which misses one with a later timestamp that the lost steps wrote.
- **A false alarm.** If the spool and the repository go back together, the source may be intact, but the log shows the same capture loss as after a rollback of its whole HDFS. The reload then waits for a release too: 1 of 250 simulated runs with replaced stores. The simulated operator gives that release only in [such cases](simulation-store-swap-checks.md).
- **An earlier id.** A later id of the name does not claim the copy of an id that the repository lacks before a release, because the claim ends the copy's records.
- **Two holes in the first fix,** found by an independent tester (a model). In an empty repository, the retention expired the log that showed the source's rollback as soon as the new full completed; that log now stays until the decision, and its absence keeps the copy. And `release --all`, or the end of a hold for an earlier id's copy, counted as consent; only a release that names a tenant without a hold does now.
- **Tests.** `ReloadGuardTest`; `MonitoringIT` for the mismatch on a cluster.
