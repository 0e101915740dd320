# Either site as primary: design and plan

In release 0.4.0 a promoted tenant had no log. Each of its backups was a whole copy from one server (167 s at 8 GB), and a failback stopped writes for as long (186 s at 1 GB).
The goal: whichever HBase is primary is captured, the other is its standby, and a switchover loses nothing and stops writes for 5 s with 48 regions, or 30 s with 2,000.

```
source primary:  source WALs -> agents  ==link==> repository -> applier ------> remote HBase
remote primary:  remote WALs -> servers --------> repository -> applier =link=> source HBase
```

## Design

**One record.** `PrimaryRecord` (in `common.primary`) is part of the tenant's catalog, and its Javadoc has every transition. Each site holds a `SiteRecord`, in [a file of the plugin](either-site-roles.md).
A site without one has the initial role: the source is `PRIMARY`, and a remote namespace has that of its `Fence`.

| decision | reason |
| --- | --- |
| A site replaces its record only if it still has the text that the server read, and its master has not restarted since. | That refuses a lower term, a late write of the same term, and a forked term of the same number. The plugin orders nothing, and reads only the role and the term. |
| A server reads the record, then the sites, and commits only if the record is unchanged. | A site that disagrees with it then proves a rollback, not a race. |
| A planned term is written to the previous primary first. | If the repository loses that term, a cancellation and a paused server's activation meet at one site, and only one succeeds. A cancellation needs no answer from the standby. |
| A record's tag comes from the master key. | It survives the loss of the repository. A record that the catalog includes needs no tag, so a retired key costs nothing. |
| A site's log counts in the current term, and across cancellations (`isCurrentLog`). | A cancelled switchover starts a term, but the unsent log of the previous one still continues the chain. |

**A forced promotion keeps its own tenant id until step 7.** The branch becomes an ordinary tenant whose primary is the remote site: one baseline, then log, incrementals and differential fulls.
The origin's id goes on receiving the deposed source's unsent writes, which is the side history, with today's code. A branch starts from its own baseline, so R1, R5 and R10 do not apply to it.
A switchover never forks: it continues the current id, origin or branch, in a new term. Step 7 then makes a promotion do the same.

The other order, one id first, cannot land in steps: the old failback lives in the branch, so steps 4 to 6 would be one change.

**Servers run the agent's capture, unchanged.** Each starts the capture, spool, shipping and full services against the remote HBase, with a spool under the remote HBase's root directory. Their requests go to
the same handlers as an agent's, within the process. Only the namespaces whose primary is the remote site are selected, by the mechanism of `namespaces.include`. The handlers of fulls know their site; those of the log will, with 6a.

**Servers write to the source directly,** as `restore --site source` and `revert` do: `HBaseStandby` on `source.hbase-config`, paced by `ReturnBudget`.

## Steps

Each passes CI by itself, and rewrites the docs that it outdates.

| step | package | content | deletes | needs | state |
| --- | --- | --- | --- | --- | --- |
| 0 | T | `PrimaryRecord`, `Term`, `SiteRecord` | | | done |
| 2 | T | The record in the catalog; `PrimaryCoordinator`; [the simulation](either-site-simulation.md) with R1 to R10 | | | done |
| 3a | T | The remote HBase also loads the capture hooks, for the selected namespaces. `RemoteRegion` has what the two observers share. | | | done |
| 1a | P | A fixture: the repository and remote namespace of a tenant that 0827f16c promoted | | | the repository and its failback are done (`ReleasedPromotionIT`); a namespace that the old release wrote is open |
| 4a | T | A branch has the record of a remote primary (`Controls.getPrimary`); `primary_site` in the status, metrics and dashboard | | 2 | done |
| 4b | T | [Servers capture the remote HBase](either-site-capture.md). A branch gets a log, and ordinary fulls and retention. | `LocalFullWriter`, `HBaseCutSource`, `thinFulls`, `CutPin`, `DdlDelay` and their helpers | 3a | done |
| 4c | T | What 4b [left open](either-site-capture.md#open): a baseline on all servers, expiry without the source, the status of the remote capture, and its end. | `FullRecords.mayHaveCut` | 4b | open |
| 1b | P | `StaleTombstoneGuard` is the only path of a promotion, which then takes constant time. It must remove no live tombstone, and cover stores that changed to `KEEP_DELETED_CELLS`, FIFO or stripe compaction. It then purges in the background. | `PromotionPurge`, `StaleTombstones` | | [done](promotion-guard.md); HBase's own major compactions are the background purge |
| 3b | P | One set of coprocessors at both sites. A region takes its role from the site record as it opens, above the term's sequence id floor (R1), and records both in its opening (R3). Capture skips a standby's entries unread. `HBasePrimarySite` implements `PrimarySite`: compare and set, flush, reopen (R4). | `WriteFences`, `DdlFences` and `DrainService`, with 6a | 3a | [done](either-site-roles.md); the record is a file |
| 5a | T | The applier writes to the site that is not primary, if its role is `STANDBY` and the phase is not `ACTIVATING`. It calls `TermChanges.fenceStandby` for a copy that is ahead of the catalog (R7). `PrimaryLogModel.applyLog` shows both. The drained site's tombstone bounds and masked puts are unknown to it, which `completeDrain` does not handle yet. Towards the source it is paced and compressed. | | 3b | [done](either-site-switchover.md), without compression |
| 6a | T | Shipments, frames and chunks carry their term, and `TermChanges.acceptsLog` decides (R2); until then the source can append to a branch. Capture starts a term's queue at its boundary, with the catalog's tenant id, which replaces `BranchLog`'s mapping. `standby switchover`, both ways, runs `PrimaryCoordinator` (R5, R10). The drain of `promote` uses `DRAINING`. | `Drain`, `DrainCoordinator`, `DrainPoller`, `SourceDrains` | 4b, 5a, findings 1 and 4 of [the audit](audit-primary-record.md) | [done](either-site-switchover.md), by site instead of by term; a tenant without a record is still promoted with `Drain` |
| 5b | P | `standby rejoin`: waits for the origin's last log, builds the source's tables from local rows and differences (`RangeFetcher`, on all agents), commits `rejoinSecondary`, and gives the source's queue the branch's id. | | 5a | [done](either-site-rejoin.md) |
| 6b | T | `failback` is `rejoin`, then `switchover`. The fault campaign, `tallow bench`, and the two runbooks. | `Failover`'s phases, `FailbackSteps`, `CopyReconciler`, `FailbackAbandoner`, `CopyMarker`, `FinishedFailbacks` | 5b, 6a | done for a tenant with a record; nothing is deleted |
| 7 | T | A promotion continues the id. The deposed site's log becomes a list of segments beside the catalog's log. `promote --offline` (R8). | `Branches`, `Lineage`, `LostBranches`, `Divergences` | 6b | may be cut |

A switchover (6a) does not need `rejoin`, because a drained primary becomes the standby as it is. So 6a precedes 5b.

## Packages

| package | owns |
| --- | --- |
| **T. Terms** | `common.primary`, `remote.primary`, `remote.failover`, `remote.branch`, `EmbeddedAgent`, `Failover`, `Drain`; `server.recovery`, `server.capture`, `StandbyRoutes`; `agent.failover` until 5b; the `standby` commands; `primary_site` in `tallow-operations`; the `Primary*` simulation; `DisasterIT`; `docs/standby.md` |
| **P. Plugin** | `plugin.standby`, the coprocessors, fences and exclusions of `plugin.source`; `PromotionPurge`, `StaleTombstones`; `HBasePrimarySite`, and the fences of `hbase.standby`; `cli.install`, the dev cluster's configuration; the fixture; `RangeFetcher` and `SourceReplacer`; `PromotionCases`; `docs/plugin.md`, `docs/install.md` |

## A tenant that 0827f16c promoted

It has a branch with fulls, gaps between them and no record, and a `promoted` fence.

1. A branch without a record reads as term 0 of the remote site, like a new one, with the source `FENCED`. Nothing is rewritten.
2. Once the remote HBase has the new plugin and configuration, the servers select the namespace. Its log starts with a gap after the last old full, and a re-baseline follows. The old fulls stay restorable, and expire by the retention.
3. Between the upgrade of the servers and that of the remote plugin it gets no backup, and the status says why. The changelog must say so.
4. The source keeps its marker in `fences/`, which means `FENCED` until it has a record. `rejoin` writes the record, and then removes the marker.
5. A failback that is running must finish, or be abandoned, before 6b's release is installed. A server that finds one before phase `staged` abandons it.

## Hazards

| | history | rule |
| --- | --- | --- |
| R1 | A's tombstone has sequence id 9,000,000, and B purges through its own id 5,000. | A term's regions open above `getSequenceIdFloor`. |
| R2 | Deposed A reports the tenant idle while B writes. | Log counts only if `isCurrentLog`. |
| R3 | Capture reads the applier's writes. | Only changes in role `PRIMARY` are logged. |
| R4 | A's compaction purges after the boundary. | The barrier starts after every region has closed. |
| R5 | B's clock is behind, so its puts fall below A's tombstones. | B activates after its clock has passed the boundary and the measured error. |
| R6 | A server pauses while activating, or the repository returns to an earlier phase or term. | Sites compare and set. A record that the catalog lacks starts a recovery term, which fences the other site. |
| R7 | Primary B returns to its state as a standby, perhaps with the repository. | `ACTIVE` never activates again, and reports the loss. A standby that is ahead of the log is fenced. |
| R8 | The remote site is destroyed while primary. | The source's offline term has no tag, and counts only once an operator promotes the source at the remote site. |
| R9 | A compromised source claims a higher term, or withholds its record. | Nothing that it reports fences a writable remote site, or delays that site's promotion. |
| R10 | A full spans the boundary; a `NEW_VERSION_BEHAVIOR` table holds the applier's marked tombstones. | The full restarts. That table gets a table full in each term of a new site. |
| R11 | B keeps a tombstone that A had purged, and it masks a put of the new term. | B is activated only without such tombstones, or with an exact guard (1b). |

## What stays of the first promotion

The pinned cuts, the DDL delay and the old failback are deleted. Step 7 was cut, except for [`promote --offline`](either-site-activation.md#without-the-remote-site). So `Drain` and `Branches` stay: they promote a tenant that has no record,
whose source may have only the coprocessors of release 0.4.0, and they read the branches that this release stored. They also keep a deposed source's unsent writes in the repository, which a forced term does not.
