# Audit of the primary record

An independent tester (a model) read `PrimaryRecord`, `PrimaryCoordinator`, `SiteView` and `TermChanges` for a history with two writable sites or a lost write. No server ran the coordinator then, so
every finding was shown on the models of [its simulation](either-site-simulation.md), with the production coordinator and catalog, and none on a cluster. For 1, a switchover activates the [guard](promotion-guard.md). For 4, a writable source with a greater authentic term stays primary. For 2, `State.isApplied` is now stored after the regions have closed, and a switchover requires it of both sites. For 3, fencing a site again is a new revision.

## Findings

| | history | result | why the simulation missed it | proposed rule |
| --- | --- | --- | --- | --- |
| 1 | The source deletes a row and purges the tombstone. A switchover follows, with no fault. A client puts that row with an older timestamp. | The put is acknowledged and hidden. The log shows it, so a restore differs from the primary. | The model's applier executes purges. The real standby keeps every tombstone, and nothing in a switchover removes or guards them. | R11: [an exact guard](promotion-guard.md), or `PromotionPurge` before the drain completes. |
| 2 | The primary has stored its `DRAINING` record, and a region that has not closed takes a write. In phase `ACTIVATING`, that site returns to a state between the two. | It becomes the standby without the write, and nothing is reported. The next switchover makes it primary, which loses the write. | A site stores a record and reopens its regions almost atomically, so a snapshot hardly ever falls between them. | `SiteView.isContinuous` assumes that a `DRAINING` copy proves complete data, which holds only for the standby. Write a further revision to the primary after its regions have closed, and require that one. |
| 3 | A rejoin saves the fenced source's writes. The source returns to its state as primary, takes a write, and is fenced again. The rejoin commits. | The applier overwrites the only copy of that write. | The operator saves and commits at nearly the same time. A real rejoin takes hours. | Fencing a fenced site again leaves the record equal, so `commitIfUnchanged` passes. Give `rejoinSecondary` the site's `State` from before the save, and compare its text and `masterStartTime`. |
| 4 | The remote site is primary and unreachable. The source is promoted and takes writes. The repository returns to the earlier term, and the remote site answers again. | The deposed site stays primary, and the promoted one is fenced, with no operator. Its writes stay there, but clients no longer see them. | After a promotion, the checks no longer follow the acknowledged writes. | `recoverRecord` prefers a writable remote site, for R9. The source cannot make an authentic higher term, so that case can ask for an operator, and fence nothing. |

Finding 1 is the planted bug `STALE_TOMBSTONES_ARE_KEPT`, which violates `NoWriteIsLost`; here the planted behaviour is the real applier's. The others are in `PrimaryRollbackTest`.
Each has a control that passes without its trigger.

## Read, and no violation found

No history without a promotion or a site's rollback had two writable sites.

| history | what prevents it |
| --- | --- |
| A paused server completes a drain that a rollback of the repository has brought back, after its cancellation. | The previous primary is written first. It is then ahead, or does not answer. |
| An activation from a lost term races with a cancellation. | Both compare and set at the previous primary. |
| The repository returns to an earlier term, and one site does not answer. | The other is ahead. A recovery needs both answers, or a writable remote site. |
| The source makes an untagged record of a known term. | It changes only what the source reports of itself, and cannot raise the term number. |

## Read, and not tried

Both were confirmed and fixed later: [the first](bug-rollback-during-activation-is-silent.md), [the second](bug-lost-fence-becomes-standby.md).

- A new primary is writable in phase `ACTIVATING`. If it returns to its `DRAINING` state then, it is activated again, and no gap or event names the writes in between.
- Revisions have no random id. After a rollback of the repository, a cancellation while the standby does not answer makes `includes` accept that site's lost `FENCED` record, and the site becomes a standby again.
