# Closing the known wrong results

## Problem

The random comparison with a real cluster failed on the standby, its generator had been narrowed
after two other failures, the history checker had been loosened after a fourth, and the manual listed
histories that restored wrongly.

## The standby's missing version

`NewVersionBehaviorTracker` ends an overwritten put's lifetime at the newest put with its timestamp,
not at the next one. With three puts of one timestamp and a version tombstone between the second and
the third, two count at the tombstone and push out a version that precedes it. The applier's own
tombstones made that pattern (read from HBase's source; the failing column has the three puts). A put
that follows every tombstone is immune, so the applier now rewrites a column after deleting from it.
A column tombstone and a rewrite was rejected: readers would see the column empty in between.

## The source's own miscounts

| option | result |
| --- | --- |
| Reproduce the tracker's faults in the resolver | They depend on which dead cells are still stored, which the log does not say. |
| Read the column after the write, and log a second entry | Two syncs, and a cut or a crash can fall between them. |
| Predict from a raw scan | It omits overwritten puts, which are the cause. |
| Run HBase's matcher over the store's scanners and the edit, before the append | Chosen. One entry, and no model. |

Only deletes, and puts at or below the newest timestamp that preceded a delete, pay for it. Puts
with server-assigned timestamps keep the shared lock. The cost was not measured.

## Review of the narrowed generator: too narrow, replaced

It avoided every put under a version tombstone, and two NEW_VERSION_BEHAVIOR histories. The first
restriction hid many stable histories to avoid a few unstable ones. The other two hid wrong results:
the source's answer there changes with a write. All three are gone. The test now scans the source
around each flush and compaction, and accepts a second answer only for a column that it saw change,
and only the answer that it saw. Such a row and family takes no more writes. For that attribution,
background compactions are off and only one round of writes overlaps a snapshot; the other rounds
moved, and their number is the same. Added: the empty qualifier, a purge delay, and a MOB family with
NEW_VERSION_BEHAVIOR.

## Review of the checker: right in kind, too lasting

The failure behind the change was a valid answer: a version that a delete uncovered vanished with no
write, and the restore kept it. Accepting whole observed changes and no mixture is right. But the
allowance never ended, so a copy that ignored a later delete of the vanished cell passed. It now ends
with a delete that covers the cell, or a version delete in its column. The checker still errs towards
failing: it rejects a copy in which a later backdated put meets the vanished version.

## The other cases

| case | outcome |
| --- | --- |
| A compaction retains tombstones for an open scanner (newly found) or under a purge delay | The marker has the least sequence id and timestamp that the output still holds. |
| Purges under KEEP_DELETED_CELLS or stripe compaction | Those stores keep their tombstones. Both drop them by rules that a marker cannot state. |
| A crash between a purge's marker and its commit | An intent covers both, and a dead server's intent is a gap. Logging the purge again at each opening was rejected: its lower limit would bring back bulk-loaded cells. |
| A put with the key of a concurrent bulk load | Detected, and a gap. Blocking writes deadlocks: they reach the hook holding the lock that the load's flush needs. |
| Version tombstones in a loaded file or in a Put (newly found) | A gap for the file, a column reset for the Put. |
| A new family's first cells under clock skew | The change begins a generation that reopened regions follow. Also raising it above the regions that have not reopened would delay acknowledged writes past their cuts. |
| A false `chain_mismatch` after a bulk load | Rows that the rest of the window changes are not judged. A flag on loaded files fails once they are compacted. |
| A standby that rolls back within an epoch | Each step stores a mark in the standby. |
| Visibility labels | Refused. Tombstones with equal keys and different labels have no canonical form, and label ordinals are local to a cluster. |
| A put at `Long.MAX_VALUE` that escapes a reset | No wrong result: it is the newest version, which no limit discards. |
| A flush that races with a version delete | The source's answer changes without a write, so both are valid. |
| A flush that loses a family tombstone | Wrong guess: HBase steps through the empty qualifier cell by cell for that reason. A scan or compaction of a file with several blocks can still skip one (`trySkipToNextColumn`); that was read, not reproduced. |

## What the end-to-end scenarios found

- A grant that was revoked at the source stayed on the standby, because settings were only added.
- The first version of the standby's mark was written through the applier's session, which the fence
  confines to standby namespaces. It now uses the server's ordinary connection.

## Snapshots have no resets

The final audit found the same disagreement in fulls. With two versions: put 1, 2 and 3, delete 2, and put 3
again. HBase then shows 3 and 1, the log's reset says so, and a full had only 3. Changing our resolver would
have changed how stored logs replay, so a snapshot's cells now go through HBase's own tracker instead. The empty
qualifier, and the deleted puts that `KEEP_DELETED_CELLS` retains, still use our rules.
