# The upgrade from 0.5.0, and the loss of the source with the repository

An independent tester (a model) ran both on 233454b0, at a load of 100 to 350 on 32 cores, so no time is a measurement.

## Upgrade

Two agents, two servers, and two RegionServers and DataNodes at each site. Eleven small tenants had continuous puts, increments and appends, and random puts and deletes.
Release 0.5.0 had left a backlog, a hold, a pause, a tenant at the remote site, one that had switched back, a promoted one, a fenced site, two clones and a second copy.

| state | used | result |
| --- | --- | --- |
| one server new | backlog, status | Seven of twelve tenants shipped nothing until the other server was upgraded. Nothing was lost, and the manual now says so. |
| servers new | resume, rejoin, switchover to the source | correct |
| | promotion, switchover to the remote site | [a bug](bug-old-agents-disable-promotion-fence.md), whose script passes since its fix |
| daemons new, plugins old | `check`, switchover, rejoin, `repository copy`, restores | correct |
| mixed plugins | region moves, switchover to the source | correct |
| all new | switchover, promotion, release, restores | correct |

All 29 restores, the nine standbys and both clones were exact. Not tried: `restore.clones: true`, a job that spans the upgrade, tokens, large tables, and a kill instead of a stop.

## Runbook

On four clusters, every source node was killed, the repository deleted, and the servers started on the second copy. None of 27 tenants lost a row that its standby had.

- A tenant that ran at the remote site during the copy's last run, and had switched back since, was reported as promoted and stayed read-only.
- A remote site that was fenced in the copy, and had rejoined since, needed `--keep-copy`.
- A namespace that was dropped and created again was refused, with the advice to restore, which returns the older namespace.
- The runbook waited for an event that those three kinds never get. It is corrected.

A failback to a rebuilt source afterwards was not tried.
