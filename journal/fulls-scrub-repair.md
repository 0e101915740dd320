# Scrubbing and repairing shared chunks

## Problem

With [shared chunks](fulls-shared-chunks.md), one object can serve every retained full. A weekly full reads only its predecessor's chunks,
so damage to any other stayed unknown until a restore or `tallow verify`. A failed backup also stayed failed, although the next full had usually sent the same rows again.

## Scrubs

| option | verdict |
| --- | --- |
| Run `verify` on a schedule | For a 10 TB tenant it also reads 47 TB of log (computed for 30 days at 150 GB/h), starts again after each restart, and its pin stops all deletion meanwhile. |
| Keep the position in the catalog | A commit every 30 s for days, and a field that older servers would drop. |
| Bounded steps, with the position in an advisory object | Chosen. A lost position only repeats reads. |

Steps of 2 GiB every 30 s read the 4.4 TB of such a full in 17 hours, and six fulls that share nothing in 4.3 days (computed).
A run that the previous full lists for the same rows is skipped, which needs no set of all runs. Without a pin, an object can be collected
during its read, so damage is recorded only if its full is still uncollected afterwards.

## Repairs

| option | verdict |
| --- | --- |
| Point the damaged fulls at the copy | Rewrites indexes and manifests, and makes an older full depend on a newer one, which the collector excludes. Chunks also store no digest of their cells. |
| Delete the object and create it again | A crash, or a paused second repairer, loses the pack's intact runs. |
| Encode the copy's rows, compare with the run's checksum, and replace the object atomically | Chosen. No index changes, and a repeated repair writes the same runs. |

Equal checksums need the same encoder. A chunk from a release that encoded differently is therefore not repaired, and its backups stay failed.
Only the damaged runs need a copy; the pack's others are kept.

The first version looked for a copy of each chunk's key range. One of four seeds of the simulation then failed: a later full had divided a run
between two of its ranges, and the full that listed it whole had expired. The repair now uses the bounds of all chunks that refer to the run.
