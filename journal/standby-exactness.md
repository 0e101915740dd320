# Making the standby show what the source shows

## Problem

Replaying cells is not enough. The source's compactions decide whether a tombstone still masks a
backdated put, and the standby compacts at other times. HBase has no call that removes a tombstone.

## Options

| option | why not, or cost |
| --- | --- |
| Mirror each purge with a major compaction | Stops the tenant's sync for every routine compaction of the source. |
| `NEW_VERSION_BEHAVIOR` on all standby families | Changes the schema that a promoted tenant gets. |
| Check every backdated put against the repository | Tenants that choose their own timestamps would open an image at every step. |
| Keep all tombstones, and repair a row only when a possibly purged one masks a new put | Chosen. Tombstones accumulate. |

Two timestamps per tenant select the rows: the newest tombstone, and the newest that may be stale.
A put above the second is written blind. A put below it costs one raw scan per batch, and only a
masked one reads the repository. To remove one tombstone, the applier overwrites it with a marked
copy that the plugin drops in a major compaction. The mark is data, so it survives moves and
crashes. A marker for a whole row was rejected: a crash after the compaction would lose the row's
live tombstones.

## What failed

The first run of random logs against real HBase failed on all four seeds.

- `ScanOptions.setTimeToPurgeDeletes` alone has no effect in 2.6.4: the builder returns the
  unchanged options unless versions, TTL or deleted cells are set too.
- Under `NEW_VERSION_BEHAVIOR`, HBase counts newer versions by distinct sequence id. The applier
  writes a row's versions in one mutation, so a version over the limit came back after a delete.
  The applier now deletes every stored put that the resolved row lacks, hidden ones included.

Resolving such deletes against the standby is not idempotent: with two versions and {1} stored,
replaying "put 5, delete 5, put 2" over {2, 1} loses 1. A replay reads those rows from the
repository.

The second run failed on two seeds. A repair had removed a tombstone and lost its response; the
replay then saw nothing that masked the row and wrote a put that the source had masked. A step now
commits that it is repairing, and its replay reads the affected rows from the repository.

## Mutations against HFiles

One step of 50,000 rows with 10 small cells each (about 17 MB raw), alternating, on two remote
RegionServers of a heavily loaded 32-core host. The first pair includes warm-up.

| path | seconds |
| --- | --- |
| Mutations with `hsync` | 7.5, 2.8, 2.2 |
| HFiles | 2.6, 0.9, 1.1 |

HFiles win well below the 32 MB threshold. It stays there because each load also flushes the region
and adds a store file, which this measurement does not charge.
