# A raised limit gave backups a put that the new primary hid

- **Found by:** an independent tester (a model).
- **Symptom:** After a switchover and a raise of `VERSIONS` under `KEEP_DELETED_CELLS`, the standby and restores had a version that the primary did not return. A raise of `KEEP_DELETED_CELLS` did the same to any put below a purged tombstone.
- **Cause:** An agent logs the cells that a raise uncovers, deleted ones included, and relies on the log for their tombstones. The log lacks a stale tombstone.
- **Fix:** That read omits stale tombstones and the puts below them, as a full does.
- **Cost:** For each raised store, one read of the role, and at a former standby one of the table's purges.
- **Test:** `PromotionCases.raisedLimitLogsNoPutBelowAStaleTombstone`.
