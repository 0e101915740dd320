# What the released repository must restore to

The first fixture recorded a digest of the source's scan at each cut. Its test failed at once: the first
restore had 956 cells and the source 955. Writing it again gave 971 against 970 at the first cut, and equal
digests at the two later ones. The history checker accepts that restore.

A digest cannot express "either answer". The fixture now records the digest of a restore that the checker
accepted when it was written; tables without deletes must also equal the source.

## The extra cell

The committed repository holds the case. Of the seven cells at the first cut that a version delete had
uncovered, one was uncovered during a flush: column `a:q1` (`VERSIONS=1`) of row `afcd-27-0`.

| sequence id | entry |
| --- | --- |
| 245, 280 | puts |
| 441 | the first full's snapshot starts a flush; this is the manifest's cutoff |
| 444 | delete of the second put; its reset lists both, so the source showed the first |
| 456 | the next id without cells, which fits the flush's commit marker |

The flush did not hold the delete, so it counted the second put and dropped the first. A put at id 1129
overwrote the column, which is why the later digests were equal. The source's files no longer exist;
`VersionLimitTest` shows the same race on a region without the plugin. It is HBase's own change of answer.

The plugin now prevents it; see [plugin-version-limits.md](plugin-version-limits.md#uncovered-versions).

## Format 5

The writer now also switches the tenant to the remote site and back, stores a full with deltas and parity, and kills the server with one row only in its group log. It asserts that each is present.

- **Pages** need two hours and hundreds of entries, so the writer calls the product's `Pager` with small limits on the stopped repository.
- **The first attempt had no delta.** The baseline ran before the tables had rows, so the second full had no base. The writer takes one more full.
- **The first test never rebuilt its pack.** A server with the default `full.delta-threshold` deletes the parity of such small fulls. The test now sets the writer's value, and deletes a pack before the server starts, so that only the stored parity can rebuild it.
- **`cluster/` is omitted,** because it names the writer's cluster. Like the earlier ones, this repository has no spool.
