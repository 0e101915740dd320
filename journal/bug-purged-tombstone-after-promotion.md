# A promoted copy kept tombstones that the source had purged

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Puts with old, explicit timestamps were acknowledged by a promoted copy, and stayed hidden.
- **Cause.** A standby keeps every tombstone, and removed a purged one only when a logged put needed that.
- **Fix.** If the standby may have such tombstones, `PromotionPurge` compares each table's with the repository's image. It marks those that
  no tombstone of the source covers, writes the source's tombstones that only those covered, and waits for the major compactions. No scan changes.
  Log is applied between its slices, and causes one more pass.
- **Cost.** Such a promotion takes a scan of the tenant's keys on one server, a read of the ranges that have tombstones, and those compactions.
  That was not measured, and will be hours for terabytes. `--keep-copy` skips it, also while it runs. Purging after each of the source's compactions
  would spare that downtime, but repeats the scan and the compaction every time, and was not built.
- **Without an image.** If the repository cannot restore a table at its sync point, or the copy holds part of an abandoned step, nothing says which
  tombstones were purged. The promotion removes all that may have been, as a major compaction could at any time. No scan changes.
  A damaged manifest no longer blocks the promotion, which read it for the quotas.
- **Timeout.** With compactions switched off, the promotion waited without a report. After an hour without a finished compaction, it now shows an error.
- **Not covered.** [`--keep-copy`](bug-keep-copy-keeps-purged-tombstones.md), and a store that the source compacts during the second pass.
- **Test.** `StaleTableIT.promotedCopyShowsAPutBelowATombstoneThatTheSourcePurged`, which failed without the fix, and `PromotionCases`.
