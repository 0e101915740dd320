# Raised limits and bulk loads without a re-baseline

## Problem

Raising `VERSIONS` or `TTL` left a gap until a table full. HBase applies both limits on read, so a region
that reopens shows whatever its flushes and compactions happened to keep. Fulls lack those cells, and the
standby has kept other ones.

## Options

None was measured; they differ in what they can do.

| option | result |
| --- | --- |
| Major-compact before the change | Exact by construction, but the change waits for a rewrite of the table, and a tenant can no longer recover expired cells by raising the TTL. |
| Hide the old cells in a read hook | The same loss, in every read, and the kill switch would expose them. |
| Log every flush and compaction, and replay them | Fulls would have to keep hidden cells and file boundaries. |
| Scan the store as the region opens | The region is offline meanwhile. |
| Scan it in the background on the RegionServer | The result arrives after later writes, and a crash or a split loses it. |
| Log the names of the store's files at the opening, and let an agent read them | Chosen. The memstore is empty then and files are immutable, so they are the store at one position of the log. Bulk loads already had the hold and the sealing path. |

Only additions are logged. Removals need no list: at the marker, a restore drops all that the former limits
hide. Both sides evaluate the TTL at the marker's final commit time, so no clock error lies between them. Any
narrower limits would be right too, which makes a repeated marker harmless and lets several changes of a
disabled table share one.

The standby cannot do the same with a compaction: while it lags, its own compactions apply the old TTL at a
later time, and drop cells that the marker does not repeat. It compares the family with the image instead.

A snapshot does not say whether it follows the marker, whose sequence id a crash can reuse, so it is taken again.

## What still re-baselines

| case | why |
| --- | --- |
| Large families | File metadata counts no versions, so every exact method reads the family, and no later cut is known before it has. A table full does that on all agents while the other tables' log flows. The bound of 16 GiB is an estimate of a few minutes, not a measurement. |
| `NEW_VERSION_BEHAVIOR` | Its flushes keep everything, and the answer depends on the order of dead cells. One log position cannot express that. |
| The TTL of a MOB family | The source itself cannot read the references that it uncovers. |

## Bulk loads

| case | outcome |
| --- | --- |
| No sequence id, and a common key or a slow comparison | An invented id was rejected earlier, rightly. One from a second flush is safe, because HBase gets its own that way. The load then wins equal keys, as it does when no flush runs. |
| Two loads whose ids and markers have opposite orders | Found by reading; the log preferred the other value, silently. Loads now commit one at a time, and a late one takes a new id. |
| A version delete reads its column before a load's commit and is logged after its marker | Found by reading, not reproduced; the reset would drop the loaded cell. The commit now excludes resets. |
| `NEW_VERSION_BEHAVIOR` | Carried if a batch with the same cells would need no reset. |
| Version tombstones | Left. The versions that they uncover are in the store's other files and its memstore, and only a full read of the loaded file shows that it has any. Every load would have to hold the whole store. |
| A concurrent write with the same key | Left. HBase writes the marker before any hook can tell, so a correction would leave wrong cuts between the two. Carried [later](plugin-load-order.md). |

The test of a load without a sequence id uses a `READONLY` table, and its table full never ended: HBase retries a
snapshot's flush of such a region forever. The snapshot now skips the flush if every region reports an empty memstore.
The descriptor alone does not prove that, because a region may not have reopened yet. The first version also
required an enabled table, so a full that met such a table during its creation still never ended.
