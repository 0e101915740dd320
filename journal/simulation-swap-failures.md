# Failures in 2,000 seeds of the store-swap scenario

The scenario runs 250 seeds by default. With 2,000 it showed failures outside the commit log. A trace
of every commit of each failing seed gave the causes. Seed numbers refer to ca6103fa, because any
change to the order of storage calls changes what a seed does.

## A standby step without its log (seed 1887)

A server planned a step from its cached catalog after an older copy had replaced the repository. The
copy had the same standby epoch and target, so the commit succeeded. The step then read the current
catalog, found no segment in its range, wrote nothing, and advanced the watermark: a wrong sync point.

A step now requires contiguous log in the state that it reads, or the standby gets a new baseline.
Comparing the target with the log's end at the commit was rejected: a gap also moves that end, and a
short step commits no target. `UnindexedPuts` reads the catalog again and failed with an index error
if the repository was emptied in between. It makes the same check; treating the empty log as one
without puts would have skipped a repair.

## A bulk load sealed twice (seed 307)

After a loss of WAL, capture inserts an opening for an epoch that it has not seen. It did so only
before cells. If the epoch's first entry was a bulk load, the later opening raised the load's final
time, and the sequencer sealed it again. This needs a lost WAL, and no swap.

The opening now precedes any entry of a region. `Timeline` also limits an opening's time to its
epoch's first entry, which covers an epoch whose entries precede the loss and left no mark.

## Sync points ahead of the clock (seed 595)

After a spool rollback, each shard added a margin of 1 s to the greatest sample time of all shards, so
the margins accumulated. A sync point 2 s after the swap lacked a write that was acknowledged 77 ms
before it, because the pass had run before that write. The margin now extends only the reported loss.

## An unreadable bulk load (seed 679)

The checker was wrong. The older spool referred to a bulk load that had been released, and the log
correctly invalidated the table. `OrderedSync` knew only gaps. After a spool swap it now accepts the
absence of the one write whose bulk load an invalidation names.

## A lost namespace drop (seed 1752)

The batch collector read a queue's sealed time before a spool rollback, and applied it to the older
shard. It removed a namespace drop that the older queue had not sealed. That queue kept the dropped
tenant's id, and the remote site refused its log for ever. The collector now reads the queue again
before it removes a drop. Other slices need no such read: their removal becomes a reported gap.

## A namespace created inside its predecessor's gap (seed 189 on 9acdae5e)

The checker was wrong. The master journals a lost drop again after the rollback, so the first writes of
the next namespace of that name lay in the gap of the dropped tenant. They precede the new tenant id,
and its first full holds them. After a spool swap, `OrderedSync` applies that gap to such writes.

## A checkpoint written after the rollback (seed 1191, with these fixes)

A writer was paused between confirming a commit and creating its checkpoint. Meanwhile the repository
returned to an earlier version. All processes adopted the checkpoint, so the catalog referred to parts
that the copy lacks, and reported their cuts as restorable until a read found the damage.
The writer deletes such a checkpoint only if its create succeeds, and here the outcome was unknown.
Making the same check after a failed create did not fix the seed, and was not kept. [Late writes](storage-late-writes.md) has the fix.

## A complete full without its objects (seeds 1751 and 1982 on 3a208e83)

A server wrote a run or the manifest, and committed it after a rollback had removed it. The copy
still had the running full, so the full completed.

Before a full is recorded as stored, `FullObjectChecker` now reads its manifest and indexes, and lists
the directories of its runs. A missing object is recorded as damage, which fails the full that holds it.
The commit itself checks only the manifest, as it checks log parts. The manifest is written last, so a
copy that has it also has the objects that the check found.

For 10 TB in ranges of 1 GiB this is about 10,000 index reads, and at most 17 listings for each full
that holds runs: 20 to 200 s at 2 to 20 ms a read (computed, not measured). Rejected:

- A check of the manifest alone misses seed 1982.
- A read of each run needs over 600,000 requests.
- The whole check inside the commit would block the tenant's shipments, and repeat after each conflict.

The new storage calls change what both seeds do, so `FullRollbackTest` is the regression test.

## A stale table compared at the watermark (seed 1659 on 3a208e83)

The checker was wrong. An invalidated table stops at its invalidation, and so does the reported sync
point, while the watermark advances. `ExactStandby` now compares at the sync point. The seed passes
with that change alone.

## A create that takes effect after the rollback (seeds 604 and 1444 on 3a208e83)

With the fixes above, only these two of 2,000 seeds fail.
A trace of every create gave both causes. The create of a commit failed with an unknown outcome, and
the store applied it about 0.4 s after a copy had replaced its content.

- 604: the copy ended at the commit's parent, so the commit was valid, but the copy lacked its part.
  The catalog refers to that part until a read or a verification records the damage. The commit that
  stores a full has the same window. No check by the writer closes it, because the writer has returned
  or crashed. Readers would have to check the objects of each commit that they replay.
- 1444: commit 9 of a capture shard appeared in a spool whose log ended at 7. That looks like the loss
  of commit 8, so the shard stalls with an error that tells the operator to move the later commit away.
  The writer had repeated the commit successfully, so it no longer knew that version as unconfirmed.
  Superseding such a commit automatically would discard an acknowledged one after a real loss.

[Late writes](storage-late-writes.md) has both fixes.

## Review of the changed checks

- `OrderedSync` excuses only the write that a reported invalidation names, and writes that precede both
  the tenant id and the end of its predecessor's gap. P4 promises neither from the log.
- `ExactPromotion` requires the reported recovery point, which precedes an unproven net cut. But it
  counted such promotions as coverage of a promotion through a net cut. It now counts them apart:
  of 100 seeds, 19 reach the log's end and 6 stop before it.
- "restored net cut after backfill loss" has the same invariants in its own scenario, and 71 of 250
  seeds reach it.
