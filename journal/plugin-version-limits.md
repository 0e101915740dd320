# Flushes and compactions that change a scan

## Problem

In 1 of 79 standby scans of the fault campaign, a row lacked an old version that a delete had
uncovered at the source. The guess was a purge marker that arrived too late. It was wrong: the row's
history showed the oldest put returning, not the second newest, so a source flush had lost a tombstone
([capture-lost-tombstones.md](capture-lost-tombstones.md)), and the standby took its repair path.

A repair overwrites the stale tombstone with a marked copy, flushes, and compacts until no marked copy
is left. The standby's memstore held the same two newer puts as the source's, so its flush skipped the
marked copy behind the excess version. The repair took that for success, and the original tombstone, in
an older file, masked the put. `StandbyApplierIT.h6VersionThatTheSourceUncovered*` is that history. The
failed run's files were not kept, so that it took this path is an inference from its history.

## The kind

Each of these lets a copy show what the source never showed.

| fault | where | fix |
| --- | --- | --- |
| A flush or compaction skips the tombstones behind an excess version. A later backdated put is then visible at one site only. | both sites | the plugin applies the limits |
| So does a family tombstone behind the empty qualifier. It needs a seek earlier in the file, and a block that is not the last. | both sites | the same |
| Under `KEEP_DELETED_CELLS`, a put under a version tombstone displaces a visible one. | both sites | the same |
| With `NEW_VERSION_BEHAVIOR` too, a major compaction counts tombstones as versions. | both sites | the same |
| A flush counts a put that a version tombstone in another file masks. | standby | the applier omits the put, which costs a read for puts at or below the newest tombstone |
| A purge drops a tombstone that is newer than an open scanner, but not its puts. | standby | the purge drops them too |
| A purge's limit covers sequence ids that the region reuses after a crash. | resolver | a purge covers only earlier commit times |
| Under `NEW_VERSION_BEHAVIOR`, HBase applies no family tombstone to the empty qualifier. | resolver | nor does the resolver |

## Options

| option | result |
| --- | --- |
| Verify that a purge removed the original tombstone | Fixes the one row, and none of the rest. |
| Log a column's tombstones with each reset | A raw scan in the write path, and no help for family tombstones or the standby's own flushes. |
| Keep every version until a major compaction | A counter's store grows for a week. |
| Lift HBase's limits and apply them in a wrapping scanner | Chosen. It reads the excess versions instead of seeking past them; the cost was not measured. |

Changed `ScanOptions` do not inherit `hbase.hstore.time.to.purge.deletes`, so the plugin copies it.

## Uncovered versions

A version delete can make an excess version visible, and any flush or compaction whose input lacks the
delete then drops it. That was first left alone as HBase's own change of answer. The fault campaign showed
the cost: the copies kept the dropped version, and it hid a later, acknowledged put with a lower
timestamp, about once in 6 minutes. Each later full also reported a `chain_mismatch`.

| option | result |
| --- | --- |
| Keep the versions that a reset named in flushes and compactions | The scanner may have passed the row before the delete arrives, and a region move forgets the names. |
| Log a second reset after each flush and compaction | A crash loses it, and it needs the same memory of columns. |
| Delete the excess versions with the delete | The extra tombstones mask later puts, which stock HBase would show. |
| Write the uncovered version again, in the delete's edit | Chosen. No state, and the tenant sees what stock HBase shows if it does not compact. It costs a second read per version delete. |

## Deleted versions under NEW_VERSION_BEHAVIOR

A time-range scan sees a deleted put, and a put written after its tombstone stays visible, so the order
matters, and one bulk load has one sequence id.

| option | result |
| --- | --- |
| Keep the source's sequence ids in the HFiles | A new region's read point is below them. |
| Replay the family as mutations | Equal content has no single form, so differential fulls cannot compare it. |
| One column tombstone per deleted group, in layers that are loaded in order | Chosen. A column without backdated puts has one layer. |

The first comparison with a real cluster failed in HBase itself: any column tombstone of the empty
qualifier that follows a put makes `NewVersionBehaviorTracker.isEmpty` throw. The applier's own
tombstones could do that to a readable row. It now writes one at the greatest timestamp there.

## Atomic rows

The applier used to write its version tombstones, then the rest of the row. Puts below every survivor
now get column tombstones, which HBase does not miscount, in the row's one write. A version tombstone
above a survivor goes in that write too, and only the rewrite of its column follows. One write cannot
also add a put to a full column: HBase counts the new put and the deleted one together.

## What the comparison with 500 rows found

- A reset made the resolver discard the tombstone above a survivor as lost. Under
  `NEW_VERSION_BEHAVIOR` that is an ordinary history, and the deleted versions went with it.
- Once files had several blocks, scans at both sites skipped family tombstones behind the empty
  qualifier, in up to 8 of 1,500 columns of a family. No hook reaches that code, and the answer depends on the
  scan's earlier seeks, so there is nothing to reproduce. The test's files now have one block.

## Left as it is

| case | why |
| --- | --- |
| A source flush counts a put that a version tombstone in another file masks, and drops a visible version. | Files do not say whether they hold version tombstones, so every backdated excess version would cost a read in the flush. |
| A cell's own TTL ends, and uncovers a version that the source may have dropped. | Not counting such cells would make every overwritten value return at the source. |
| A purge unmasks a put that the standby applied in an earlier step. | Finding the put needs the region's log since its last flush for every purge, or a list of masked puts that doubles their writes. |

The first and the last were fixed later: see [standby-unmasked-puts.md](standby-unmasked-puts.md).

With the fixes switched off, the four cluster tests of the uncovered version, the lost marker, the counted
put and the synced files fail.
