# Promoted copies and failback

## Problem

After a promotion a tenant has two writers' histories: the copy, and whatever the source had not
shipped or accepts before it is fenced. Both must be kept, and neither may be read as the other.

## Where the copy's backups go

| option | verdict |
| --- | --- |
| The same catalog, with the source's late log refused | The unshipped writes would stay in the spool, under the cap, with no way to restore them. |
| The same catalog, with a flag on each segment | Every chain, retention and restore rule would need the flag. |
| A second tenant id, the branch | Chosen. The source ships to its old id as always, and no chain rule changes. |

The branch gets snapshot fulls only. Capturing the remote cluster's WALs would give exact cuts, but
needs the source plugin, a spool and agents at the remote site. Pausing writes during each snapshot
would too, but lets Tallow block tenants. Release 0.1.0 therefore made the cut a lower bound, which
broke P1; [disaster-exact-cuts.md](disaster-exact-cuts.md) has the fix.

## Making the source equal

Repairing rows through the client API cannot be exact: removing an unshipped put needs a tombstone,
which then masks the copy's older cells, and an unshipped delete cannot be undone without a major
compaction. The agent builds new tables instead, from its own snapshot plus the rows that the row
sketch finds different, and publishes them as a restore does.

Logging that replacement would ship a table drop, and the re-baseline would then have nothing to
compare with and send everything. The tenant's log is therefore evicted for the duration.

The fence is removed only after the re-baseline. Removing it earlier shortens the downtime, but a
second promotion in that window would load the source's old history over the frozen copy.

## The source's fence

The standby's fence is a namespace property that a region reads from the master. At the source that
would be captured as a setting, and make the first write of every region depend on the master.
`READONLY` would be captured as a schema change and come back in restores. The fence is a marker
next to the kill switch, which RegionServers already poll.

## Measurements

`promote --all` for 401 tenants with the source killed took 34.5 s in one run, at a host load average
of 115, with eight requests in flight. The sequential command was not measured.
`PromotionBenchmark`, which also kills the source under load, took 40.5 s, and 44.4 s until one client had
written to each of the 400 tenants in turn, at a load average between 100 and 190.

A link poll can report a step while the agent is still running it. The first version then ran the
step again after it had ended, so the agent now remembers the last step that ended.
