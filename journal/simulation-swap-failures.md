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

## Open: a checkpoint written after the rollback (seed 1191, with these fixes)

A writer was paused between confirming a commit and creating its checkpoint. Meanwhile the repository
returned to an earlier version. All processes adopted the checkpoint, so the catalog referred to parts
that the copy lacks, and reported their cuts as restorable until a read found the damage.
The writer deletes such a checkpoint only if its create succeeds, and here the outcome was unknown.
Making the same check after a failed create did not fix the seed, and was not kept.

## Open: five of 2,000 seeds on 3a208e83

All follow a swap of the repository, and none is among the default 250. The causes come from one
reading of the commit traces, and no fix has confirmed them.

- 1751 and 1982: a full was recorded as stored just after a rollback had removed its manifest or a
  run. Commits of log parts check that their objects exist; this commit needs such a check too.
- 604: the catalog refers to a log part that the copy lacks. The cause is unknown.
- 1659: a table was invalidated before the watermark, and `ExactStandby` compares it at the watermark
  instead of the limited sync point. The checker is probably wrong.
- 1444: after an older spool and an emptied repository, a namespace stays unprotected. The cause is
  unknown.
