# What a disproved chain withdraws

A full that found 313 wrong rows added one event. The backups stayed complete and the standby stayed wrong.

| option | why not |
| --- | --- |
| Replace the log by a gap | It destroys the data that an operator may still prefer to a week-old full. |
| Mark the backups only | Times between them, and older chains over the same log, still restore the wrong rows. |
| **Store a disproof that ends this chain and all older ones at the last full** | Chosen. Windows, the next baseline and retention follow from `Chains` without further rules. |

The comparison does not say when the chain went wrong, so all of it is withdrawn, at the first mismatch and not when the
full ends, which can be a day later.

At first the previous full counted as proven, and a promotion returned to it. But its cut adds the log of its own window to the
snapshots, and the lost write can be there. Its comparison proved the chain before it only up to the start of that window, so that is now
the last proven cut. After a tenant's first full there is none, and a promotion must ask for the suspect copy with `--keep-copy`.

## False alarms now cost backups

A mismatch had been only an event, and two valid differences were known to raise it. Both are now exempt:

- A deleted version, or one whose own TTL ended, uncovers an older one unless a flush has dropped that.
  In the resolved rows this looks like a lost delete, so the comparison reads the chain's raw cells, only for chunks that differ.
- Under `NEW_VERSION_BEHAVIOR` an excess version can return. A full keeps no tombstones of such a family,
  so the history cannot show it; an additional version below all known ones is ignored instead.

A drill withdraws only on a digest difference, and only if no full completed during its restore.

# Kept fulls

A year of 40 TB needs 1.2 PB of log (computed), so kept fulls keep only the log of their own window. Tallow keeps a
period's first full: its last is known only when the period has left the retention, so a choice made earlier would change.

The log can now have holes. Compaction merged neighbouring segments without checking that they touch, which would have
made the time between two kept fulls look restorable. It checks now, and the commit rejects such a replacement.
