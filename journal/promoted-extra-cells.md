# A promoted copy's overwritten versions stay readable until a compaction

This is open. `CloneRestoreIT.promotedCopyAnswersLikeARestoreFromTheRepositoryInALaterHistory` is expected to fail.

## Which answers break a guarantee

A former standby has cells that a restore from the repository lacks.

| cell and effect | could stock HBase at the source answer so? | state |
| --- | --- | --- |
| A purged tombstone hides a new put. | Not once it has logged the purge. | Fixed: [without a bound](bug-offline-promotion-hides-puts.md), [by a late record](bug-late-purge-record-revives-tombstones.md), [at a later standby](bug-former-primary-hides-puts-as-standby.md). |
| A live tombstone is removed or missing. | The log would then disagree with it. | Fixed: [ids of a later term](bug-clone-from-later-term-loses-tombstones.md), [a covered tombstone](bug-baseline-omits-covered-tombstone.md). |
| The log gets a put that the primary hides. | No. | [Fixed](bug-raised-limit-logs-put-below-stale-tombstone.md). |
| A time range, a conditional write with one, a version delete or a raised limit returns an overwritten version. | Yes, unless a compaction has read both versions. The new primary does the same with its own clients' writes. | Open. A version delete and a raise log what they uncover, so later backups and the standby agree with the primary. |

The last row breaks none of P1 to P5: [the guarantees](../docs/guarantees.md#cuts) allow a copy either answer where a flush or compaction changes HBase's own.
It differs from the source's possible answers only if an application relies on a compaction that it has run there.

## Attempt 1: the clones' reader

A first promotion gave each table the attribute of a [clone](clone-extra-cells.md) and a copy of its purges, and every file below sequence id 2^43 counted as inherited. The alter reopens the regions, which flushes the applier's cells.

The reader's cost, in one local region with cached blocks: 50,000 rows of four 100-byte cells in the first file, and a tenth of them overwritten in each further file. Thread CPU time, alternately with and without the reader, three rounds after three of warm-up, at a load of 47 on 32 cores.

| inherited files | get, µs | with the reader | scan, µs a row | with the reader |
| --- | --- | --- | --- | --- |
| 1 | 11 to 19 | 31 to 35 | 0.7 to 1.2 | 3.4 to 3.7 |
| 3 | 16 to 22 | 44 to 47 | 1.0 to 1.5 | 4.7 to 6.3 |
| 6 | 21 to 26 | 61 to 75 | 1.8 to 2.5 | 6.4 to 11.2 |
| 10 | 26 to 31 | 109 to 128 | 2.6 to 4.1 | 15.4 to 18.9 |

`tallow standby promote` of one table with 48 regions took 3.8, 3.9 and 4.9 s without the alter, and 7.4, 7.3 and 8.5 s with it, alternately on one dev cluster at a load of 65 to 100.

The differential test gave no verdict. After its split, a reversed scan threw a `NullPointerException` in HBase's `HalfStoreFileReader.seekTo`. By reading, stock HBase does that for a bottom half with two rows.

It was not kept:

- Every read of a new primary costs two to six times the CPU, until its store is compacted.
- A compaction must take all inherited files, so the first minor ones after each switchover rewrite the whole tenant.
- A raised limit invalidates the table while it has inherited files.
- It still lacked a boundary for each term, and the families that clones exclude: TTLs, `KEEP_DELETED_CELLS`, `NEW_VERSION_BEHAVIOR` and MOB.

## Attempt 2: filter only raw scans and time ranges

That would spare everyday reads. All six seeds of `InheritedFileReaderTest` then failed: five after a raised limit, and one before any change, which was not traced.
By reading, a version delete also needs the filter on all later reads of its row, and no file's metadata says that it has one. So a store would fall back to attempt 1 when it reopens with a client's file.

## Not built

| option | verdict |
| --- | --- |
| The applier discards each version that it overwrites. | It must read every column that it writes, unless the family keeps one version. A time range still returns a discarded put. |
| Refuse the affected requests until a compaction, as for [stale tombstones](promotion-guard.md). | Version deletes and time ranges are everyday requests, and would fail for minutes. |
| The standby compacts a store at each logged purge, or the new primary compacts all stores in the background. | Shortens the exposure from the period of major compactions to one compaction, and is not exact. It rewrites the tenant once more each time. |

An operator who needs a restore's answers runs a major compaction of the new primary's tables.
