# Tombstones that a flush loses

## Problem

The history checker rejected one row of a restore in `CaptureBacklogIT`. After a delete of the latest
version, the source showed a much older version and the restore showed none. Lost or misordered
entries were the first guess and were wrong: the delete itself was applied.

A flush that meets a version beyond the family's limit seeks to the next column
(`ScanWildcardColumnTracker.checkVersion`), and so drops the column's older tombstones too. A put
that they masked in an earlier file returns once the newer versions are deleted. With `VERSIONS=1`:
put at 1, flush, delete the column at 2, put at 3 and 4, flush, delete version 4. The source shows 1.
The column reset listed that put, but replay masked it with the tombstone. The failed run's full row
history was not kept, so that it took this path is an inference; the recipe is a cluster test.

## Options

| Option | Result |
| --- | --- |
| Never mask a put at the reset's position | Also unmasks a backdated put of the delete's own edit. |
| Log the column's tombstones with the reset | Needs a raw scan in the write path. |
| List the survivors' timestamps in the reset's value | Chosen. The reset sorts first in its column, so the resolver still streams. |

The standby repairs such a row from the repository, which costs a major compaction.

## Later

The plugin now prevents the loss; see [plugin-version-limits.md](plugin-version-limits.md). The list of
survivors still serves log that an earlier plugin wrote.
