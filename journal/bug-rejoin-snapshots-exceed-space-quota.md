# A failback doubled a tenant's quota usage

- **Found by** an independent tester (a model).
- **Symptom.** A tenant at 6 of 10 MB failed back. Seconds later its usage was 12 MB, and the source refused its puts.
- **Cause.** HBase charges a snapshot's archived files to its table. The plugin hid only the snapshots of fulls from that chore, and a rejoin replaces every file that its `before_rejoin_*` snapshots keep.
- **Fix.** `SnapshotQuotas` also hides those, the snapshots for clones, and those that replace a standby's table.
- **Cost.** None. As before, a tenant that may take snapshots can avoid the charge by giving one such a name.
- **Test.** `ThrottledCopyIT.snapshotOfAPromotedCopyCountsAgainstNoSpaceQuota`.
