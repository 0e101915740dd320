# The duration of a promotion after purges

A promotion [removes the tombstones that the source has purged](bug-purged-tombstone-after-promotion.md). It scans the tenant and compacts stores,
which was not measured, and will take hours for terabytes. The README listed that as a known issue.

It is a cost, and breaks no guarantee. None bounds a promotion's duration, and an ordinary one already waits for a reload. Backups and the applier
continue meanwhile, so no recovery point ages. The one promise of time is that `--keep-copy` promotes at once, and that skips the scan, also while it runs.
Such a copy [hides no put](bug-keep-copy-keeps-purged-tombstones.md), nor do [its fulls](bug-keep-copy-failback-restores-purged-tombstones.md).

[Guarantees and limits](../docs/guarantees.md) and [Standby](../docs/standby.md#promote) state the cost.
