# What a restore shows

## Problem

HBase's answer to a scan depends on more than the log: flushes discard excess versions, major
compactions purge tombstones, and NEW_VERSION_BEHAVIOR depends on commit order, which one HFile
cannot express. Restores, standby baselines and differential fulls must agree on one answer.

## Options

1. Load the raw cells and let the target's HBase resolve them. Rejected: discarded versions and
   purged tombstones come back, and the cells of one bulk load share a sequence id, so under
   NEW_VERSION_BEHAVIOR a tombstone masks the puts that followed it.
2. Run HBase's own query matchers. Rejected: they know neither purge markers nor column resets, they
   order by sequence id alone, and they would tie the core module to HBase.
3. One streaming resolver of our own, checked against a real cluster. Chosen.

## Decisions

- A purged tombstone keeps a limit, the greatest sequence id of its compaction, and masks only puts
  up to it. So a purge needs no second pass.
- NEW_VERSION_BEHAVIOR is defined by replaying a column in commit order, but cells arrive by
  timestamp. Buffering the column would take memory in proportion to a hot counter's history. The
  resolver keeps instead the last position at which the column was full, and lifetimes only of puts
  that a version tombstone ended. A property test compares it with the replay.
- A change of a family's limits adds a resolver stage for the cells before it, as if a compaction had
  run. The alternative, the final limits alone, brings back every overwritten version in the log when
  VERSIONS is raised. Neither is exact when the old versions were still in separate store files.
- Under KEEP_DELETED_CELLS a compaction counts deleted puts as versions and a scan does not, so the
  source can lose a visible put without a write. The resolver keeps the union of both.
- A family that is added inside a snapshot's window ignores the snapshot and its cutoffs. Whether the
  snapshot precedes the change is unknown, but the log holds all of that family's cells.
- TTLs are removed by default. Extending them by the cut's age was the alternative: it preserves
  retention, but cells that were about to expire at the cut vanish while the operator looks for them.

## Publishing a table whole

HBase cannot rename a table. Writing a snapshot manifest directly would take one DDL step where a
staging table takes five, but needs write access to HBase's root directory and its private formats.
The staging table uses only the client API; a restore of a few rows takes about 3 s. A resumed job
recognizes its own clone by the region ids, which a clone keeps, so the restored descriptor carries
no marker and a failed job never drops another party's table.

## What the comparison with a real cluster found

120 rows in seven families, 23 random mutations each over ten timestamps, compared at six cuts.

| difference | cause | outcome |
| --- | --- | --- |
| up to 77 deleted versions missing from time-range scans under KEEP_DELETED_CELLS | a column reset lists what a read returns, and dropped the rest | a reset now spares masked puts, in the resolver and on the standby. Logging masked puts in the reset was rejected: their new sequence id would outlive a purge of their tombstone |
| an expired version missing under MIN_VERSIONS | the plugin stopped paging at a short page, but a page holds only MIN_VERSIONS expired cells | fixed in the plugin |
| bulk-loaded cells under a purged tombstone came back | their marker's id exceeds their file's, which was the purge limit | the plugin raises the limit |
| an older value of the same key at the source | a flush counted a put that a version tombstone in a store file masks, and dropped the visible one | the source's answer changes without a write, so both are valid; the generator avoids such puts |
| one version more or less under NEW_VERSION_BEHAVIOR | HBase attaches a version tombstone to the range tombstones that it has seen so far, and misses one with a lower timestamp | not reproduced; documented, and the generator keeps that family's range tombstones at the top |
| one version missing under NEW_VERSION_BEHAVIOR | after a version delete, an overwrite makes HBase forget that the overwritten put had pushed out an older one, which returns unless a major compaction came between | not reproduced; documented, and the generator avoids such overwrites |

The last three rows were reviewed later; see [plugin-exact-columns.md](plugin-exact-columns.md).
