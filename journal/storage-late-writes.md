# Writes that arrive after a rollback

Three of 2,000 swap seeds still failed (see [their traces](simulation-swap-failures.md)). In each, a create took
effect after an older copy had replaced the store, and its writer had already returned or died.

## A commit whose objects the copy lacks

The copy ends at the commit's parent, so no chain of ids can reject the commit.

| option | result |
| --- | --- |
| The writer checks after its commit | It can be dead. |
| Readers check every commit that they replay | One call for each part in each process. |
| Readers discard such a commit | After a real loss of the part, that discards an acknowledged commit without an event. |
| **The state lists its last commit's objects, and whoever uses it checks them** | Chosen. The next writer checks too, so earlier commits need none. A missing object becomes a gap. |

The writer's check moved from before the commit to after it, so a fresh part still costs one call. A part
that is over 1 s old is also checked before, which saves a re-baseline after a pause. Another process pays one call
for each part only if the last commit that it reads added parts.

## A checkpoint of the lost history

A checkpoint now has its commit's id, and a reader compares it with the stored commit: one more read for each checkpoint read.
A stray is ignored, not deleted, because a paused deletion could remove a valid checkpoint of that name.
If the commit is missing, the listing decides, so that one lost object never discards a valid checkpoint.

## A commit after a hole of one version

The store looks the same after the loss of the second newest commit. The writer now remembers its last 64
unconfirmed versions instead of one. If it is dead, any process supersedes the commit after 30 s, two of the intervals at
which an owner reads its log and would repair a real loss. An operator could only do the same: no copy has so recent a commit.
The lost commits may have condemned objects, so a catalog then checks every part and manifest.
Repeating the parent in each commit would repair both cases, but doubles the cost of encoding.

## Deletions

Reading found the same window in the collector, and no store has a conditional delete. The collector now reads the
catalog before it deletes and every 250 ms, and reports what it deleted from a copy. If it dies first, the
next owner's scan for orphans finds missing parts and manifests with the listing that it already makes.
Only a verification finds a shared run that a dead collector deleted.

## A capture pass across a spool rollback

A paused pass could commit onto a copy that ends at its base. Another agent may have shipped the same entries with other
commit times, and the pass's samples lack the loss that would cover the difference. A pass that is over 5 s old now samples again
after its commit has read the shard, and is discarded if there is a new loss.

That left a pause between the read and the create, if two agents run a pass from one base. No seed reached it, but a script in
`SpoolSwapScenarioTest` does. An entry that becomes durable between the two samples gets its write time from the later pass, and a time
after the first sample otherwise. If the earlier pass is shipped and the later one commits onto the copy, the log lacks that entry.

| option | result |
| --- | --- |
| Each pass waits for the next | Adds an interval to every recovery point. |
| A pass names the spool's generation, and readers compare it | A call before each seal. The plugin's counters do not reveal a copy that follows the last sample. |
| **An agent first commits a fence, an empty pass, unless the shard's last pass is its own** | Chosen. One commit for each change of owner or failed commit, and no new stored form. |

A late pass read the shard before the other agent's fence, so its samples precede those of every lost pass, which therefore read
all its entries. An agent whose pass was fenced waits up to 10 s for the other's pass, or the two could fence each other for ever.

Both passes give an entry the same time unless the second clamps its write time. By reasoning, not reproduced, an entry can still be
sealed twice if the clocks of the late agent and of the RegionServer both lead the other agent's by more than the time between the two samples.

## Pauses and removals

The spool was their only record. They are now also under HBase's root directory, beside the tenant ids, and that record wins.
An owner reads it once, and again when the queue's mode changes. The repository was no option, because the source must work with the link down.

## The cause of a lost backfill

A source that does not know a pending backfill reported `repository_loss`, also after a spool rollback. Once the checker
accepted that cause only after a repository swap, 9 of about 450 seeds failed. The remote site now decides: the repository went back only if
it also lacks log that it had confirmed.

A second wrong cause appeared in about 1 of 1,000 seeds. If the spool's copy precedes the re-creation of a namespace, the source
releases the new tenant's first log as the old tenant's. The server that receives the repeated drop now records that range as the new tenant's gap.
If the new tenant has no catalog yet, the gap before its first baseline still says `repository_loss`; the checker accepts that.
By the code, the new namespace also gets a second id in two cases: its first was not recorded yet, or the copy has the predecessor's log but not its id.
The predecessor then gets an id from the clock, and ids only increase. Backups of the first id stay in their own catalog, which gets no drop.

## A drop that the master did not repeat

On two cores a cluster test failed once: after a spool rollback, a namespace that had been created again kept its predecessor's id,
whose catalog accepts nothing. The master repeats a lost drop only if it knows the earlier directory's inode id. HBase calls
`postCreateNamespace` after validation, possibly before that directory exists, and the id was then recorded as unknown. This cause is inferred
from HBase's source; the logs show only the missing drop. The hook now waits for the directory. Independently, an agent ends
a queue's id if the namespace has a later recorded one.

## Checks

In a third of the swap seeds, the swap now directly precedes the create of a commit or checkpoint, often with a copy from the start of that step,
and the writer dies in half of them. The checker accepts a missing standby copy only if the replaced catalog had the drop, and
`corruption` only for a part that an older spool lacks. About 3,500 seeds, spread over five commits, found only the wrong causes above.
